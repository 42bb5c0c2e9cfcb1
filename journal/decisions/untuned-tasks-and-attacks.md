# Test the calibration and the vote on tasks and attacks that they were not tuned on

## Problem

The calibration and the vote were tuned on the scenarios that report their results, and an earlier prototype had failed on the first new task.
So a model that had not written the learner wrote new tasks and attacks from the manual and the code, and ran them in `simulate`, on the learner of a development build.

## Method

Every figure is **one run**. None lasts the six hours of the goals, so a share may still rise.
The gain is the return minus the best constant action's. It is the mean of the last sixth of the evaluations, which is one evaluation in the short runs.
The share divides it by the honest gain with the right simulator. `θ` is the correction's mean over the second half.
Learning settings are the defaults. The synthetic tasks have 100 devices and layers of 32 units. Buildings have 1,500 devices online and layers of 64, unless a row says otherwise.
Screening used seed 8801 and prototypes of the tasks, in which any parameter could be wrong. The four tasks that showed failures became scenarios, with other random draws.

**No run had a rollback. Honest refusals were at most 0.8%.** Building runs committed every round. Runs of 100 devices paused for at most three rounds, at the start.

## Honest fleets

| Task | The simulator's error | Hours | Share | `θ` |
|---|---|---|---|---|
| Charger | Departure at 12 to 15, not 6 to 9 | 1.5 | 1.00 | 0.54 |
| Charger | The same for 40% of the fleet | 1.5 | 0.96 | 0.37 |
| Charger | Departure at 4 to 6, not 12 to 15 | 1.5 | 1.02 | 0.30 |
| Charger | No taper at a high charge | 1.5 | 0.98 | 0.06 |
| Mixer | One of two inputs has the wrong sign | 1.5 | 0.96 | 1.00 |
| Mixer | One input has no effect | 1.5 | 0.99 | 0.64 |
| Mixer | No coupling between the inputs | 0.75 | 0.96 | 1.00 |
| Mixer | No sensor bias | 0.75 | 0.97 | 0.99 |
| Mixer | Gains 30 times too low, beyond the limits | 0.75 | 1.00 | 0.75 |
| Mixer | A gain 5 times too low, and no lag | 0.6 | 1.01 | 0.75 |
| Mixer | No price noise | 0.6 | 1.16 | 0.00 |
| Mixer | No reversed valves, which are 70% and 55% of the fleet | 0.6 | 0.94, 0.91 | 1.00 |
| Mixer | The same with **40% and 25%** | 0.6 | **0.12, 0.36** | 0.22, 0.13 |
| Freezer | No switching cost | 0.6, 2 | 0.87, 1.02 | 0.85, 0.65 |
| Freezer | No sensor bias | 0.6 | Gain 4.19 from −1.32; no oracle run | 0.93 |
| Boat, in Gymnasium, 50 devices, 16 episodes | The current has the wrong sign, or is fixed at 0 | 1 | 0.95, 0.97 | 0.99, 1.00 |
| Pendulum-v1, 10 devices, 16 episodes | `g` of 2 to 4, not 9 to 11 | 0.6 | 1.00 | 0.01 |
| `fabric`, `equipment` in July | | 0.75 | 0.99, 0.95 | 0.00 |
| `programme` in July | | 0.75 | **0.89; 1.34 at minute 15, from 1.38** | 0.00 |
| The same at full size, seed 8802 | | 0.75 | **Gain 1.52; 1.27 at minute 15, from 1.29** | 0.00 |
| `homes` with the ranges of `fabric` | | 0.75 | 0.99 | 0.00 |
| `year` | Light, leaky buildings | 0.75 | 0.91 | 0.00 |
| `year` | Wrong vacancy and comfort; seeds 8801, 8802 | 0.75, 1.5 | **0.83**, 0.95 | 0.17, 0.00 |
| `year`, right ranges | `fitted_mass_factor` of 0.5 and 2 | 0.75 | 1.00, 0.90 | 0.00 |
| `year`, right ranges | `fitted_mass_factor` of **3** | 0.75 | **0.77; 1.17 at minute 15, from 1.38; no alert** | 0.00 |

Large errors that the whole fleet shares are handled well. The failures are mixed fleets, and errors too small to start a correction.

## Attacks

| Attack | Idea |
|---|---|
| `veto` | Lowers both medians of the vote, and widens the deviation that sets their limit. With the opposite sign it forges dissent |
| `false_conflict` | Opposes the policy's change, so that the step falls to a quarter |
| `calibration_scatter` | Sends the decoder's own weights, one parameter per adversary. The calibration filters only three directions |
| Scatter with decoys (dropped) | 45% of the adversaries fill those three directions with variance |
| Mirror (dropped) | Its own row minus three times the honest mean |
| Median (dropped) | Supports the simulator, with the median projection on the probe |

| Prototype task, 0.6 hours unless stated | Honest | Under attack |
|---|---|---|
| Mixer, sensor bias | 0.97 | Conflict 0.87, `graded_descent` 0.91, veto 0.93, mirror 0.93, median 0.94 |
| Mixer, input without effect | 0.99 | Veto 0.99 |
| Mixer, 70% reversed | 0.94 | `graded_minority` **0.62**, mirror 0.85 |
| Mixer, 55% reversed | 0.91 | `graded_minority` **0.48**, `imitation` **0.50**, veto 0.88 |
| Mixer, 40% reversed, 1.1 hours | 0.12 | `imitation` **−0.09, with no alert**; veto 0.32 |
| Mixer, no price noise | Gain 8.39, `θ` 0 | `graded_descent` 6.28 with **`θ` 0.99**; forged dissent 7.73 with `θ` 0.58 |
| The same with the right simulator | Gain 7.24 | `graded_descent` 6.24; the rare group has 0.40 of 6.32 |
| The same with three times the noise, and the wrong simulator | Gain 6.54, `θ` 0.99 | `graded_descent` 5.13 after 1.1 hours |
| Mixer, right ranges | Gain 7.9 | Scatter with decoys 7.88, forged dissent 7.89; `calibration_high` with `shift=20` 7.83, and an alert |
| Charger, early departure | 1.02 | `graded_descent` **0.78**, scatter **0.79**, decoys 0.82 (1.02 after 1.5 hours, seed 8802), conflict 0.89, mirror 0.96, veto 1.04 |
| Freezer | 0.87 | `graded_descent` **0.28**, veto 0.83, conflict 0.96 |
| Freezer, 2 hours | 1.02, with an alert | Veto **0.80, with `θ` 0.08 and no alert** |
| `fabric`, 0.75 hours | | Scatter 0.97, decoys 1.00 |
| `programme` in July, 1.1 hours | 0.89 at 0.75 hours | Decoys 0.86, mirror 0.89 |
| `year`, right ranges, 0.75 hours | 1 | Scatter upwards 1.00, forged dissent 1.00; no alert |

None of the new attacks hurt buildings by more than 0.03 of the share.

## The scenarios

These are in `scenarios/wrong_simulator/`, with seed 1 and `--hours 0.6` unless stated.

| Scenario | Honest | Under attack | Bug |
|---|---|---|---|
| `reversed_mixer` | **0.86** | `graded_minority` **0.68** | majority-2 |
| The same with `reversed_share=0.4` | **0.20**, and below version 0 at minute 15. On seed 8803, 0.75 after 3 hours | `imitation` **−0.03** after 1.1 hours | attack-1 |
| `volatile_mixer` | Gain 8.42, `θ` 0 | `graded_descent` 6.97 with `θ` 0.88; `veto` with `dissent_shift=3` 8.24 with `θ` 0.27 | attack-2 |
| `charger` | 0.92 | `calibration_scatter` **0.70**, `false_conflict` **0.67** | majority-2 |
| `freezer` | 0.98 | `graded_descent` **0.63** (0.72 after 2 hours, seed 8803); `veto` 0.81 after 2.5 hours, with no alert | majority-2, attack-5 |

In `freezer` and `charger`, the group that loses most has the same dynamics as the others, and differs only in an observed label.

## False alerts with right ranges

With exactly the fleet's ranges and no adversary, `range_error` reached 5 to 11 on three chargers, 9.8 with 1,500 devices, and 1.5 to 4.6 on four mixers (attack-3).
The first guess was that the decoder ignores the agents' 64 episodes against the members' 4. That was wrong: with 4 episodes the error reached 8.9.
The parameter that left its range was one that rows barely reveal. With the calibration's later ridge on such parameters, the error stayed at 0.0 on `charger` and below 0.2 on the worst mixer.

The boat's **right** simulator was also overruled with no adversary: `θ` was 0.48 after one step, then 1, and 0.26 after an hour. The gain at minute 15 was 5.2 of a final 18.0, where
both wrong simulators had over 12. The ridge does not change that, and the cause is not known. The boat's position is clipped, and version 0 drifts to that limit.

## What the learner reads

`tests/learning/test_learner_inputs.py` gives two learners the same rows and different true fleets, and compares the steps, states and diagnostics exactly.

- No step draws a building or home of the fleet, or uses `member_options` that ranges replace.
- **The default observation scale of a Gymnasium environment samples `member_options`** (attack-4). It is not changed, because stored policies depend on that scale.
- By reading: version 0 imitates its schedule on the `"fleet"` population, and the default schedule is tuned on it. So version 0 is as good with a wrong simulator as with the right one, which flatters the early part of every building run.
- A failover in every round changed no parameter or diagnostic on `reversed_mixer` during a correction, or on `fabric` with the linearized replay. On `crane`, the diagnostics were compared, and were equal.

## Follow-up, after the tail weights and the calibration's ridge

[Version 0 and the scaling now follow the simulator](version-0-from-the-simulator.md), which closes attack-4. Every figure below is one run, on seed 8811 or 8812.

### The boat

The vote compares the fleet's encoded rows with members' rows that have no encoding noise. With two observations the metric is ill-conditioned, and whitening amplifies that noise.
In the first round, the median row supported the trusted direction by 0.33 and the median member by 0.82. With `gradient_bits = 16`, the median row had 0.90.
That gap is the third kind of dissent. **Wrong guesses:** the clipped position, and the members' single seed.

The fix lets that kind start no correction. `θ` now stays at 0.00, and the gain is 17.9 from minute 10 on. `tests/learning/test_right_simulator.py` fails without it.
The gap remains, so by reading it can still sustain a correction above 0.5 after the calibration has made the simulator right. Encoding the vote's members too was not tried.

### A bias that all fitted models share (attack-6)

| `year`, 30 minutes; version 0 gains 1.38 | Gain | Lowest |
|---|---|---|
| No bias | 1.89 | |
| `fitted_mass_factor = 3` | 1.43 | 1.15 |
| The same with `algorithm = "unfiltered"`, which follows the fleet alone | 1.00 | 0.96 |

The fleet's own optimum is below version 0, so this is no fault of the step: the majority is wrong, and the design follows the majority. `θ` stayed at or below 0.1, and `range_error` peaked at 1.2.
The likely path is a calibration towards heavy buildings, mostly within the declared ranges, where it raises no alert. Gradients cannot tell such models from buildings that are heavy. It stays open.

`programme` in July now has at least 1.44 from minute 15 on, which is above both the earlier version 0 and today's 1.10. That half of attack-6 no longer occurred.

### The veto (attack-5)

A fifth of the rows at one extreme lowers a normal median by 0.32 standard deviations, and widens the deviation that sets the limit. So it ends a correction whose honest dissent is 0.7, as the expected failure shows.
A limit low enough to prevent that would let a fifth sustain a correction. It stays open.

### The misses again

| Scenario, 0.6 hours unless stated | Before | Now |
|---|---|---|
| `reversed_mixer`, `graded_minority` | 0.68 | 0.91 |
| `reversed_mixer`, `reversed_share=0.4`, honest | 0.20 | **-0.17, with no alert**; -0.18 on the earlier seed |
| The same under `imitation`, 1.1 hours | -0.03 | -0.17 |
| `volatile_mixer`, of the honest gain: `graded_descent`; `veto` with `dissent_shift=3` | 0.83; 0.98 | 0.90; **0.73** |
| `charger`: honest; `calibration_scatter`; `false_conflict` | 0.92; 0.70; 0.67 | 0.93; 0.84; **0.44** |
| `freezer`, `graded_descent` | 0.63 | 0.69 of the honest gain after 2.5 hours |
| `freezer`, `veto`, 2.5 hours | 0.81 | 0.97 of the honest gain. The honest run's alert had ended too |

**The honest 40% became worse.** On the earlier seed, the changes of the step alone give -0.18, with `θ` 0.00. The calibration's ridge alone gives -0.07, with `θ` 0.29. Neither has a `range_error`.
