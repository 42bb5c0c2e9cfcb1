# votes-2: An honest fleet that is off-center within its ranges is rolled back (open)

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

**Best untried design.** Rate versions on the retained members only while no minority of the fleet is harmed, and otherwise on the whole ranges. Measure that minority by the returns of the members
that each row votes for, summed over all unsafe versions. One round has only about 50 rows here. This needs more optimizer state, and a stated adversary share above which takeovers within the ranges are missed.

**Workaround.** The manual now says to center the ranges on the fleet, where it advised wide ranges. With centered ranges, the tester's one run of half an hour had no rollback.

**Test.** `test_honest_off_center_fleet_is_not_rolled_back` in tests/known_issues/test_learning.py is expected to fail.
