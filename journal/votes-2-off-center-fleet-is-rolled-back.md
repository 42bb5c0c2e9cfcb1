# votes-2: An honest fleet that is off-center within its ranges is rolled back (open)

Found by a model tester, with `fleetgrad simulate`. The task of tests/learning/dosing.py declares offsets from -0.5 to 0.5, and the honest fleet had 0.2 to 0.4.
All three runs were rolled back twice and stayed paused, with gains of 0.31, -0.01 and 0.31 of a reachable 0.67. One run of 0.6.0 ended in the same way, at 0.04.

**Cause.** The fleet's part and its votes move the policy toward the fleet's optimum. `check_version` rates versions by their mean return on the whole ranges, where that move is a loss.
`TrustedMode.is_loss_excused` excuses none. The second rollback restores the trusted version, which suits the center of the ranges.

**Test.** `test_honest_off_center_fleet_is_not_rolled_back` in tests/known_issues/test_learning.py is expected to fail.
