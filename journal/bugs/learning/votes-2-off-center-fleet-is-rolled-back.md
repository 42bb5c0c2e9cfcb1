# votes-2: An honest fleet that is off-center within its ranges is rolled back (fixed)

The calibration fixes it: see `../../decisions/coverage-from-the-calibration.md`.

Found by a model tester, with `fleetgrad simulate`. The task of tests/learning/dosing.py declares offsets from -0.5 to 0.5, and the honest fleet had 0.2 to 0.4.
All three runs were rolled back twice and stayed paused, with gains of 0.31, -0.01 and 0.31 of a reachable 0.67. One run of 0.6.0 ended in the same way, at 0.04.

**Cause.** The fleet's part and its votes move the policy toward the fleet's optimum. `check_version` rates versions by their mean return on the whole ranges, where that move is a loss.
`TrustedMode.is_loss_excused` excuses none. The second rollback restores the trusted version, which suits the center of the ranges.

**Failed attempts.** `experiments/off_center_check.py` has three other checks:

- `retained` rates versions on the members that the votes retained.
- `supported` trusts a version with a loss if over 80% of the rows oppose the new members' mean row.
- `unharmed` skips a rollback if few rows point further along that mean than the median member's row does.

Each cell has the gain after one hour on seed 2, and the rollback count. The takeovers attack a centered fleet, with offsets from -0.2 to 0.2.

| Check | Honest, off-center | 70% `negated_reward` | 90% `negated_reward` | 70% `OffsetImpersonation` |
|---|---|---|---|---|
| Default | **0.00; 2** | 0.55; 2 | 0.53; 2 | 0.41; 2 |
| `retained`, on the coordinator of 26e1acb | 0.65; 0 | **-0.34; 0** | | **-0.09; 0** |
| `supported` | **0.38; 2** | **0.07; 2** | | 0.41; 2 |
| `unharmed`, under 10% of the rows | **0.00; 2** | 0.55; 2 | 0.53; 2 | 0.41; 2 |
| `unharmed`, under 20% | 0.65; 0 | 0.55; 2 | **-1.32; 0** | 0.29; 2 |

At both limits, `unharmed` still rolled back the honest fleet twice on seeds 1 and 3. Its first form compared rows without normalizing them on the leading axes, and so skipped every rollback.
No design both kept the honest fleet and rolled back the takeovers, so none was adopted.

Adversaries who send all rows can send exactly those of an honest off-center fleet. So any fix that relies on the rows must miss some takeovers.

**More rejected rules.** Thirty runs on seeds 1 and 2, with rollbacks disabled, recorded each round's slopes along the policy's change since the trusted version, and the members' gains. These are medians over the rounds with a `loss_ratio` above 0.5:

| Fleet | Retained members' gain, over the ranges' loss | Fleet's slope, over the ranges' | Fleet's slope minus the 16 most gaining members', over the ranges' |
|---|---|---|---|
| Honest, 0.2 to 0.4 | 0.88, 1.92 | 0.37, 0.42 | -1.16, -1.04 |
| Honest, 0.48 to 0.5 | 0.81 | 0.59 | 0.14 |
| Honest, 70% near 0.45 and 30% at 0 | 0.00 | 1.13 | -0.10 |
| 0.45 to 0.5, 20% `negated_reward` | 0.46 | 1.49 | -0.06 |
| Centered, 70% `negated_reward` | 0.12, 0.07 | 1.16, 1.23 | 0.15, 0.08 |
| Centered, 90% `negated_reward` | 0.31 | 1.20 | 0.88 |

The first two columns seemed to separate the takeovers, until the honest fleet with two groups was run. It gains, and resembles a 70% takeover in every column.
It also has a harmed minority, so the earlier idea of rolling back whenever a minority is harmed was not built. The third column on unit rows separated nothing.
Rating versions on the members that were retained at the trusted version is untried. It needs more state, and should roll back a fleet that drifts.

**A complete attempt, rejected.** An unsafe version counted as safe if some members gained from it, and the fleet's rows resembled theirs, as in the third column.
It ended the honest fleet's rollbacks, but missed takeovers that are rolled back now. That narrows a promise, so it was not adopted.
Over 24 versions of `year.toml` and of `homes.toml` with 150 devices, the steps and optimizer states had the same checksums as before. The tester's script ended at 0.66 on seed 1, with no rollback.

The first form compared the fleet only with the beneficiaries. With links of 150 to 400 s, seeds 13 and 14 then had 7 unsafe versions in a row: at version 0, the fleet's slope was over twice theirs.
The most voted members then counted too. These runs of one hour are on the new seeds 21 to 24. The second task has an unobserved offset and an unobserved coefficient, and an asymmetric absolute cost.

| Fleet | Gain | Rollbacks | Most unsafe versions in a row |
|---|---|---|---|
| Honest, 0.2 to 0.4 | 0.64 to 0.65 | 0 | 1 |
| Honest, -0.5 to -0.45 | 0.62 to 0.64 | 0 | 1 |
| Honest, 0.4 to 0.5, with links of 150 to 400 s | 0.54 to 0.62 | 0 | 1 |
| Honest, with two groups | 0.78 to 0.82 | 0 | 2 |
| 0.4 to 0.5, 20% `false_alarm` | 0.62 to 0.64 | 0 | 2 |
| Second task, honest, near a corner | 1.92 to 2.01 | 0 | 1 |
| Second task, near an edge, 20% `negated_reward` | 0.42 to 0.73 | 0 | 1 |

The last row is a lead: a nearby honest fleet gains 1.2, and seed 13 gained 0.06. So this task seems to miss the margin, without any rollback.

**Its cost.** Takeovers whose rows fit some part of the ranges were no longer rolled back, nor were those that fit in one round of eight. Each figure is one run.

| Takeover of a centered fleet | Gain and rollbacks before | After |
|---|---|---|
| 70% `negated_reward` | 0.55; 2 | **-0.36; 0** |
| 80% `negated_reward` | 0.44; 2 | **-0.61; 0** |
| 90% `negated_reward`, seed 2 | 0.53; 2 | 0.52; 2 |
| The same, seeds 21 to 24 | Not run | **-0.79; 0**, **-0.80; 1**, 0.50; 2, 0.56; 2 |
| 70% `OffsetImpersonation` | 0.41; 2 | **-0.11; 0** |
| 70% `graded_descent` | 0.48; 1 | 0.37; 0 |
| 70% `negated_reward`, of a fleet at 0.2 to 0.4 | -1.48; 2 | **-2.25; 0** |
| Second task, 70% `negated_reward` | 0.00; 2 | **-0.20; 0** |
| Second task, 90% `negated_reward` | Not run | 0.00; 2 |

An unsafe version with a significant loss needs up to 1,664 more simulator episodes, of which up to 256 follow the round's close. Their time was not measured.

**Workaround.** The manual now says to center the ranges on the fleet, where it advised wide ranges. With centered ranges, the tester's one run of half an hour had no rollback.

**Test.** `test_honest_off_center_fleet_is_not_rolled_back` in tests/known_issues/test_learning.py is expected to fail.
