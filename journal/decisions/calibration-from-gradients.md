# Calibrate the simulator from gradients alone, with a quadratic decoder and a threshold

With ranges off by a factor of three, an honest fleet ended below version 0: 1.07 against 1.27 on `fabric`. An earlier prototype decoded rows linearly, and a fifth of the rows could cancel it.

## The decoder

Sum of squared leave-one-out correlations over 19 parameters, on recorded full-size rows of `year`:

| Kernel | Sum |
|---|---|
| Cosine | 0.41 |
| **Squared cosine** | **2.2** |
| Fourth power | 0.69 |
| Squared, after whitening by the members' covariance | 1.8 to 2.2 |

Near an optimum a row's sign is random, but its axis shows the visited states. The square raises the distance of `fabric` from 0.63 to 2.3 deviations, far above the 0.3 to 0.4 that a fifth can forge.
It also means that gradients disclose observed features (0.74 for the comfort priority). On `inventory` only the cosine works (0.12 against 0.01), so each statistic weights both by its running correlation.

## Tuning

Gains after 70 rounds, with 95-unit layers, seed 101, and no coordinator. Single runs, so differences of 0.03 mean little.

| Design | `year` | Pushed | `graded_descent` | `fabric` | Pushed | Reversal | `equipment` | `programme` |
|---|---|---|---|---|---|---|---|---|
| No calibration | 1.75 | 1.75 | 1.72 | 1.07 | | | | |
| Plain mean | | | | 1.65 | | | 1.53 | |
| Robust mean | 1.76 | 1.66 | 1.63 | 1.67 | 1.48 | 1.49 | 1.52 | 1.46 |
| Plus threshold, probes, tail floor and evening events | 1.75 | 1.73 | 1.69 | 1.72 | 1.61 | 1.63 | 1.61 | 1.36 |
| Without the threshold | | | | | | | | 1.56 |
| Declared share 1/8, not 1/4, and rate decay over 60 updates, not 20 | | | | | | | 1.67 | |

- A wrong guess: the robust mean alone would keep right ranges safe. It kept 0.93, hence the threshold. The four changes of that row were not measured separately.
- Without probes, narrow ranges (vacancy in `equipment`) hardly moved. Without the tail floor, the comfort priority lost its upper tail.
- No clear gain on `equipment`: widening every range once one is wrong (1.55 against 1.52), a smaller ridge (1.53), probes twice as wide (1.60 against 1.61).
- The threshold held `inventory` at 14.04 against 14.23, and the events of `programme` at their range. It now scales with a parameter's correlation, and is zero where rows reveal little. That and the final decay of 40 were only run at full size.
- `fleet_weight=0.1` on `inventory`, with the threshold: 13.32, and 11.58 under `graded_descent`.
- The two ranges for tariffs and events were written with `programme` in view, and their random tariffs are mostly those of the simulated fleet. That case is no evidence for other errors that no range expresses.

## Full size

Seed 7101, 45 fleet minutes unless stated, 6,000 episodes, with the step of 0.7.0. No run rolled back.

| Run | Gain | Mean `uncovered_share` |
|---|---|---|
| `year`; under `calibration_push_high` | 1.92; 1.94 | 0.00 |
| `fabric`; the same attack | 1.89; 1.85 | 0.68; 0.64 |
| `equipment` | 1.79 | 0.49 |
| `programme` | 1.71 | 0.49 |
| `inventory`; under `graded_descent` | 14.20; 13.18 | 0.00; 0.13 |
| `equipment`; `programme`, under `calibration_reversal` | 1.71; 1.53 | 0.39; 0.42 |
| `fabric` under `graded_descent`, 30 minutes | 1.80 | 0.47 |
| Untuned: July, with ranges of light, weakly coupled, glazed buildings | 1.89 | 0.75 |
| Untuned: `homes`, 30 minutes; with ranges of heavy, insulated homes | 1.19; 1.16 | 0.00; 0.67 |

**A regression, calibration-1.** With 70% of the rows negated, `test_adversarial_majority_does_not_stop_training` gains 0.63 and not 0.8. After 50 rounds it has 0.29, with a share of 0.64, just below the alert.
`coverage-from-the-calibration.md` closes it, and replaces `uncovered_share`.

`inventory` keeps 0.93, so recorded-2 stays open. Model reports were not built.

## Next

Six-hour runs and the other attacks; an attack on the quadratic decoder; `environment.fitted_mass_factor`, which was never run; a more sensitive coverage test; training on Gymnasium tasks, whose few members give a weak decoder;
a documented batch interface for a user's `Task`.
