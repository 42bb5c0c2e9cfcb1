# A group that exceeds any coalition overrules the simulator

It narrows attack-1, and closes attack-2.

**Problem.** With `reversed_share = 0.4` and no adversary, `reversed_mixer.toml` had a gain of -1.46 at minute 15, where version 0 has 0 and a right simulator 7.9. The reversed valves had -14.8, and nothing alerted.
Only a median could raise the correction `θ`. With `θ` fixed at 1 the gain was 6.55, so detection was the only gap.

**Method.** Figures are single runs. Unless they name `simulate`, they come from a loop with the real learner, encoding and attacks and no protocol, with lags of 0 to 2 and 22% adversarial rows. Tuning used seeds 1 and 2.
Statistics were compared on the recorded rows of 29 to 36 rounds. Buildings had layers of 64 and 1,500 devices.

## The statistic

The scenario's 100 devices include only 33 reversed ones, so the test must separate 31% of the rows from the 22% to 25% that a fifth sends. Their rows have a cosine of 0.55 with their previous mean, but only 0.25 with the probe.

| Statistic, from round 12 on | The honest third | Honest `year` | Why it was dropped |
|---|---|---|---|
| 68% quantile along the probe | 0.22 | 0.09; 0.14 under `exaggeration` | Members reach 0.18 at their 90% quantile |
| The same along the fleet's mean minus the members' | 0.22 | 0.09; 0.13 | The same |
| Share beyond 0.25 along the densest third's mean | 0.24 | 0.04, and 0.13 at first | The search drifts to the majority. A building type in January adds to a fifth |
| That, whitened by the members, beyond 0.2 | 0.26 | 0.09, and 0.19 at first | The same |
| **Votes for the group's axis and against the policy's change, minus the opposite votes** | **0.32** | **0.01** | |

The second condition removes the season: an honest building type in January is coherent, but it does not want the change undone. The opposite votes remove noise, and hidden parameters that split a fleet at its compromise.
The chosen statistic was at most 0.05 on attacked `inventory`, `battery` and a right `reversed_mixer`, and on honest `valve`. Adversaries who dissent reached their share and no more: 0.23 on `year`, and 0.19 on `volatile_mixer`.
Honest `charger` with right ranges had 0.27 in rounds 2 to 5, after a long step. Hence the cap on one round's evidence.

An axis from the same round would need no state. By calculation it is forgeable: adversaries who send the sum of five honest rows give each of them a cosine of 0.45. So the axis is committed, but only while 13.5% of the rows would vote for it.

Once the group is trained, the policy's change is its own. So the second axis turns towards the simulator's direction as `θ` rises.

**Wrong guess:** that the scenario's own seed was typical. In `simulate`, seeds 1 and 9001 gain 4.36 and 4.49 at minute 15, and 9001 reaches 7.75. On 9002 and 9003 the group's votes are 26% to 29% of the rows, and the gain stays at -1.3.
On 9002, a round has 10.7 votes, and 20 adversaries would have 10 slots. No lower limit separates those, so [attack-1](../bugs/learning/attack-1-simulator-outvotes-a-group.md) stays open there. With 1,000 devices, that seed has its proof at version 17.

## The limit

The figures above, and those on other tasks, used a limit of 27% of the rows and a cosine of 0.2. **Wrong guess:** that a fifth of the devices never sends more, unless the adversary bound shows it.
A review by another model refuted that. With windows of one round the bound is exact, and with a quarter of the honest rows absent, 20 white-box adversaries were 29% of the rows.
They proved a dissent on `volatile_mixer` in 6 rounds, and its retained gain fell from 0.97 to 0.54. Their choice of axis also collected about four honest votes a round.

The limit is now the coordinator's expected count of hostile rows, plus 6% of the others, and the cosine is 0.25. In five runs of that attack, with up to 40% of the honest rows absent, the evidence peaked at 0.54.
At 29% to 33% of the rows, it still held the median's correction near 0.5 in two of them, with retained gains of about 0.9 and 0.96.

The price is a slower proof near the limit. These are runs of `simulate` with `reversed_share = 0.4`:

| Devices; seed | Above version 0 from minute | Last gain, of 7.9 |
|---|---|---|
| 100, of which 33 are reversed; 1, 9001, 9003 | 25, 40, 60 | 7.71, 7.67 and 1.71 after an hour |
| 1,000; 9002, which was used for tuning | 15 | 5.33 at minute 21 |
| 1,000; 9004 | 10 | 7.57 at minute 30 |
| 3,000; 9005 | 10 | 7.23 at minute 30 |

## The guard

It pulled back the episodes that the simulator rated far below version 0. That is also the group about which the simulator is wrong. Its direction was not shrunk, so it could exceed the majority's.

| Gain after 90 rounds, seed 1 | Guard | Guard times one minus the evidence | None |
|---|---|---|---|
| `reversed_mixer` at 0.4, honest | 6.80, after 120 | 7.08 | 7.76, after 120 |
| `reversed_mixer`, `graded_minority` | | 7.21 | 7.60 |
| `heater`; `irrigation`; `leaking_battery`, `graded_minority` | | 1.22; 2.62; -0.07 | 1.31; 2.54; 0.01 |
| `freezer`, `graded_descent` | | 1.65 | 1.69 |
| `charger`, `false_conflict`, seed 8811, 72 rounds | | 0.51 | 0.54 |

**Wrong guess:** that the tail weights had taken over its job. We deleted it, and those runs were too short. In `simulate` on seed 8811, `freezer` under `graded_descent` then fell from 1.39 at minute 30 to **-3.10** at minute 90, with -27.7 for the upright freezers.
With the guard, times one minus the evidence, it stayed between 0.86 and 1.54 and ended at 1.43, where the honest run has 1.95. So the guard is back. It acts only above a correction of 0.5, because below that it delayed a takeover's alert beyond 20 rounds on one seed. That final form stayed between 0.88 and 1.55, and ended at 1.15.
**The figures of "The limit" and "Encoded members" were measured without the guard**, which costs the honest `reversed_mixer` about a tenth of its gain.

## Encoded members

The vote compared 4-bit rows with members that had no encoding noise. On the boat of `test_right_simulator.py`, a correction forced to 1 stayed there for 40 rounds, with a gain of 16.74. With encoded members it fell to 0.14 within 15 rounds, with 17.50.
attack-2 went with it, although we did not separate that from the guard's deletion, which acts only once `θ` is positive. Under `veto` with `dissent_shift=3`, `simulate` gives `volatile_mixer` a mean `θ` of at most 0.04 on seeds 1, 8811, 9001 and 9002.
The last three gain 8.39 to 8.42 after 0.6 hours, against an honest 8.42. Seed 8811 had kept 0.73.

## Tests that changed

`test_takeover_raises_a_lasting_alert_and_devices_refuse_its_policy` required a gain above 0.75, or refusal, exactly 10 rounds after the alert. Every takeover passes through gains near zero for 3 to 5 rounds, which devices accept.
Without the guard, seed 2 had -0.2 in that round, so the test was changed for a while: 20 rounds of alert, and in each a gain above -1 or an acting share of at most 0.1.
With the guard, the original test passes and is restored. The added condition fails on two of eight seeds, where a device acts in 21% and 26% of its episodes at gains of -1.5 and -3.1. The test's result thus depends on when a takeover crosses zero.

## A division by zero

A review found that the weighted mean divided by 1e-30 once every row had a weight of 1e-8, which 19 identical rows of 42 caused. The step overflowed. The divisor is now at least 0.001.
