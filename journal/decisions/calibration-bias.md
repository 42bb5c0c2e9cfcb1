# Remove the known biases between members and devices, and bound the others with a ridge

Two false alerts with right ranges showed one fault. On `charger.toml`, an honest fleet had a `range_error` of 5 to 11 (attack-3).
On `year.toml` under `graded_descent`, it reached 2.4 after 160 rounds: `carnot_fraction` had gone from 0.41 to 0.23, and the retained gain was 0.94. No earlier run had been that long.

The update integrates a bias `b` until the parameter's own effect cancels it, at `b` over its correlation. With the calibration frozen at the ranges, these were the mean decoded values, in the members' deviations:

| Case | Statistic | Honest rows | After the robust mean, under attack |
|---|---|---|---|
| `year`, `graded_descent` | `carnot_fraction`, correlation 0.08 | -0.12 | -0.22 |
| The same | The largest of any parameter | 0.28 | 0.22 |
| `programme`, `calibration_reversal` | `other_tariff_probability`, correlation 0.03 | 0.36 | 0.21 |

So `programme` was corrected by the same mechanism as the false alert, from a signal no larger. No threshold could separate them. The signal had to grow and the bias to shrink.

## Changes

Runs have 95-unit layers, seed 101 and no coordinator. They are single runs, so differences of 0.03 in a gain mean little.

| Change | Its own effect |
|---|---|
| Members pass through the gradient's encoding | Devices' decoded values had 0.6 to 0.9 of the members' deviation, which biased their mean and hid an adversary's variance. On the charger, with the new probes and no ridge, the error stays at 0 |
| Probe a parameter with probability 0.9 if rows do not reveal it, and not 4/19 | The tariff's statistics rise to 0.67, 0.99 and 0.90 in degrees 1 to 3, and the events' from 0.19 to 0.50. On `year` both stay below 0.1. Twice as many probes add only 0.1 |
| A ridge, weighted by how little rows reveal, and no release of the thresholds by moves within the ranges | With the two above, `year` under `graded_descent` has no error, and gains 1.75 after 100 rounds, against 1.65. In the tests' harness, a fifth raises 0.8 and not 1.8 at a signal of 1 |
| Half of the threshold | `programme` under `calibration_reversal` alerts before round 52, and gains 1.57 after 70 rounds. With the whole threshold it had no alert, and 1.38. `year` has 1.78, 1.74 under `graded_descent` and 1.81 under `calibration_push_low`, with no error |
| Subtract the effect of the median lag | A mixer with right ranges, whose policy oscillates, had an error of 3.9, and 0.1 without any lag. It now has 1.5, and 3.1 on another seed. **This is a partial fix:** that harness has lags of up to 20 |

## Rejected

- **Once a range is off, widen what rows do not reveal** to twice the declared deviation, and keep a ridge of 0.07. After 100 rounds that looked better: `equipment` 1.70 against 1.66, and `programme` 1.66 against 1.63.
  It was in a development build, and in the runs of `docs/results.md`. Those had `fabric` at 0.95 and `equipment` at 0.91 of the oracle. The code before all of these changes had, on seed 9101, 1.94 against the oracle's 1.93
  on `fabric` and 1.73 on `programme` after two hours, and 1.89 on `equipment` after six. A paired test over rounds 110 to 180 then gave `fabric` 1.81 without it and 1.76 with it, and `equipment` 1.72 either way. So it was removed. No run at full size followed.
- Releasing only the parameters that have moved: `programme` 1.65, `equipment` 1.65, `fabric` 1.75.
- `programme` with its two ranges set to 1 and 0.7 and no calibration gains 1.59. So random tariffs and events limit that case, and not the update.
- The full ridge after a range is off: `equipment` 1.66 and `programme` 1.59.
- A barrier at the ranges until a test refutes them. It would ignore an honest fleet wherever rows reveal little. Not run again.
- A wrong guess: that devices with 64 episodes, against the members' 4, caused the charger's alert. It also occurred with 4.

## Still wrong

Devices train on synthetic events and other seasons, and the members do not. So once any range is off, `other_event_probability` and `preferred_temperature` drift upwards, and the alert can name them although they are right.
A fleet whose `vacancy_start_hour`, `vacancy_hours` and `comfort_priority` are all declared narrowly and wrongly gains 1.63, or 0.92 of the oracle's, with or without the widening.

## Speed

A profile of `simulate` found no cheap gain. Matrix products take 45% of the learner's time and 36% of a worker's, and run at 107 to 118 GFLOP/s on one Xeon core. No other line has 4%.
A round of `year.toml` costs 1.9 CPU seconds in the learner and 1.6 in the fleet. Doubling the speed needs fewer simulated members or a shorter number format. Neither was tried.
