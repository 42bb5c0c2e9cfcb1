# A majority's median overrules the simulator, by a continuous correction

It closes recorded-6, and opens majority-2.

**Problem.** With a wrong simulator, 0.7.0 trained towards the simulator's optimum: gains of -0.10, 0.76, -25.6, 4.33 and -0.28 on the first five tasks below, in an earlier study.

**Method.** All figures are gains after 120 rounds, with one seed, without calibration. They come from a loop with the real learner, encoding and attacks, and no protocol:
lags of 0 to 4, 15 to 250 rows, and 20% to 25% adversarial rows. The first five tasks use the tuning seed, and the earlier study's oracles.
`irrigation` and `crane` were first run after the last change, with seed 21. A star marks the prototype without the guard and the rollback.

| | Oracle | Honest | `graded_minority` | Other attacks |
|---|---|---|---|---|
| `heater` | 1.61 | 1.62* | 1.09 | `graded_descent` 1.41*, at a majority's gain of 0.4 |
| `dosing` | 12.08 | 11.77*, first prototype | 9.97, without the guard's drift weights | |
| `reversed_dosing` | 11.63 | 11.49* | | |
| `delayed_valve` | 6.30 | 6.25 | 5.11 | `imitation` 4.91* |
| `leaking_battery` | 0.20 | 0.16, still rising | **-1.61**; version 0 has -0.19, and 0.7.0 had -0.78 | |
| `irrigation` | 2.83 | 2.82 | 2.18, still falling | `graded_descent` 2.48 |
| `crane` (Gymnasium) | 20.02 | 19.59 | | `graded_descent` 19.40 |
| `fabric`; `programme` | 1.99 | 1.67*; 1.55* | 1.28* on `fabric`, 60 rounds | |

Honest `fabric` had 1.24 at minute 15, below version 0's 1.32. At most 0.2% of honest gradients were refused in any run.
With right ranges, the correction stayed at 0.00 on `year` (January, July, and under `exaggeration`: 1.80 after 48 rounds), `homes` and `battery`, and at most 0.02 on `valve`.
It rose on attacked `inventory` (13.83*), and on `valve` with 64 episodes under `graded_minority` (6.85*, against 7.15 without a correction).

## The statistic

**Wrong guess:** that a median in standard deviations separates right from wrong simulators. Along the fleet's own direction, honest `year` has 0.8, and `delayed_valve` 0.9,
because a fleet in January wants what the simulator is indifferent to. The absolute median does separate them: 0.05 to 0.09 on `year`, even under attack, against 0.19.
Hence the limit of 0.1, which has little slack. `programme` has 0.08, and is hardly corrected. Opposition to the simulator's direction, forged to 0.24 at most on `year`, sustains a correction.

## Protecting minorities

| Majority's direction | `leaking_battery`, honest | `heater`; `dosing`; `leaking_battery` under `graded_minority` |
|---|---|---|
| No protection | 0.16 | 0.53; 6.48; -1.55 |
| Drift weights always | 0.11 | 1.11; 10.08; -0.83 |
| Guard with a tolerance of 5%, gain 1 | 0.11 | 1.00; 8.99 |
| Guard with 25% | 0.16 | 0.93; 9.97; -1.53 |
| **That guard also enables the drift weights** | | 1.09; not run; -1.61 |
| Opposing outliers among the rows also enable them | 0.16 | 1.10; not run; -1.47 |

A guard against recent versions flagged up to half of the episodes, and lowered `heater` under `graded_descent` from 1.07 to 0.48.
Trimming both tails along every displacement protected nothing: -1.75 against -1.66 on `delayed_valve`.

## Rollbacks

The simulator proposes and the fleet confirms. A rule that nearly all members must lose would still match `reversed_dosing`. The price is that a hostile majority is only alerted on.

## Together with the calibration

These are tuning runs in the same loop, on seed 1, with 22% adversarial rows. Buildings have layers of 95 units and 72 rounds, where `year` gains 1.77 and version 0 gains 1.27.

**Wrong guess:** that the vote must wait for the calibration, or it would stay at 1 on buildings. A delay of 20 rounds changed nothing: the correction stays at 0.00 on `fabric` (1.71, and 1.65 under `graded_minority`)
and `equipment` (1.69). It peaks at 0.2 to 0.4 on `programme` (1.57 to 1.63), and returns to 0. The calibration alone now solves `delayed_valve`: 6.14, and 5.92 under `imitation`.
The first versions still lose: at full size, `fabric` has 1.14 at minute 2 and 1.55 at minute 6, and `programme` regains version 0's 1.32 at minute 6.

**Hysteresis was the wrong memory.** Halved limits are within the 0.32 deviations that a fifth can forge, and the correction still decayed to 0.39 on honest `leaking_battery`.
What persists at the fleet's optimum is that the median member wants a step and the median row does not. In deviations beyond its limit, that dissent is about +1 on `dosing` and `heater`,
0 on `irrigation` and `leaking_battery`, and -0.7 to -1.2 on `programme`. It needs the members' median, since a mean would count the repair of a harmed minority. It must omit each member's own part of the direction, which is 0.05 on buildings.
With it and no hysteresis, the correction stays above 0.95 on those four tasks, with gains of 12.04, 1.62, 2.83 and 0.13.

On `inventory` under `graded_descent`, fixed corrections of 0, 0.5 and 1 gain 12.40, 12.66 and 11.16, against an honest 14.10. So the vote does not close recorded-2.

**Live cluster.** `fabric` ran at full size on three replicas, with `time_scale=2`, 3,000 of 6,000 devices online, `graded_minority`, and seed 31. The leader was killed after version 14.
All 42 rounds committed, and 0.6% of honest gradients were refused, none by the filter. The gain was 1.29, 1.05, 1.34, 1.59 and 1.72 at versions 0, 10, 20, 30 and 42.
`training coverage` reported `ranges_off`, and named four of the five wrong ranges and two others. `check` found no violation in the clients' history.

## Tests that changed

Gradients cannot separate an honest 80% from a hostile 70% (`test_untrusted_check.py`), and the honest fleet comes first. So tests of a hostile majority now require an alert, and a refusal by the devices.
A first version made three of them expected failures, and a job without ranges then rejected a rollback with no alert at all. A rejection now sets `simulator_correction` to 1.

| Old test | New test |
|---|---|
| `test_adversarial_majority_does_not_stop_training` (a gain of 0.8 after 20 rounds), and its successor `..._leaves_the_gain_or_raises_the_alert` (rounds 20 to 29) | `test_hostile_majority_raises_an_alert_and_devices_refuse_its_policy`: 0.9 or an alert in each of rounds 10 to 39, and a device acts in at most 4% of its episodes |
| `test_takeover_is_rolled_back`, and the expected failure `..._on_every_seed` (recorded-27) | `test_takeover_raises_a_lasting_alert_before_the_gain_is_lost`, with the same attack and limit of 100 rounds, and also with ranges. `test_random_weights_are_rolled_back` keeps the restored gain of 0.75 |
| The two tests of repeated rollbacks, caused by 70% negated rows | The same assertions, with rollbacks caused by random weights, which the fleet confirms |
| `test_fleet_corrects_shifted_ranges` | Unchanged. The vote alone failed it, with error ratios of 0.81, 0.27, 0.51 and 0.47. With the calibration, it passes on 8 seeds |
