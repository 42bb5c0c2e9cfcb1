# votes-1: More weight on the votes caused rollbacks of an honest fleet

Found by a model tester, with `fleetgrad simulate`. It was a regression of 9c2a2c0, the attempt at [recorded-25](recorded-25-shifted-ranges-limit.md), and was never released.

The task of tests/learning/dosing.py declares offsets from -0.5 to 0.5. An honest fleet with offsets from 0.1 to 0.36 was rolled back twice, and stayed paused on a poor policy. The reachable gain is 0.67. The tester measured:

| One hour, seeds 1 to 5 | Final gain | Rare group | Runs with two rollbacks |
|---|---|---|---|
| Before 9c2a2c0 | 0.41, 0.67, 0.66, 0.64, 0.65 | 0.59 to 0.67 | 2 |
| 9c2a2c0 | 0.18, 0.09, 0.30, 0.21, 0.20 | -0.34 to -0.19 | 5 |

**Cause.** At a high mean gain, `vote_reliance` gave the retained members 85% of the step's weight. `check_version` rates versions on the whole ranges, so it counted the move to the fleet's optimum as a loss.
The parts of 9c2a2c0 were not measured separately. Its factors had been tuned on one task.

**Fix.** The step is again that of 9e9070a. The rejected code is in 9c2a2c0. The remaining rollbacks are [votes-2](votes-2-off-center-fleet-is-rolled-back.md).

**Tests.** `test_moderately_off_center_fleet_keeps_half_of_the_reachable_gain` in tests/learning/test_off_center_fleet.py, and `test_new_and_retained_members_have_equal_weights` in tests/learning/test_defence.py.
Both fail with the step of 9c2a2c0, at a gain of 0.09 and a weight ratio of 5.7.

**Cost.** recorded-25 is open again, as are the parts of [recorded-26](recorded-26-rare-group-limits.md) and [recorded-27](recorded-27-seed-dependent-tests.md) that 9c2a2c0 had fixed.
