# learner-4 (0.8.0): an honest pilot overrules a right simulator (open)

**Found by** a model developer, in a control run. With `VanTask`, a right simulator and 50 honest devices on seed 8201, the mean correction of 30 minutes is 0.25 before [confirmed steps](../../decisions/confirmed-steps.md), and about 0.4 with them.
The alert is false. The gain is 0.26 to 0.28, and was 0.01 before. Under `sign_flip_small` on seed 9401, the mean correction rose from 0.06 to 0.54.

**Cause.** Not established. Near the optimum, the rows' cosines with the simulator's direction have a deviation of 0.45. The median member had 0.3 to 0.5, and the median device -0.13.
Members run 4 episodes and devices 8, so their medians may differ although their means agree. Half of the rows were also three or more versions old.

**Not fixed.** Comparing lagging rows at their own version left 0.30. Untried: members with the devices' episode count.

**Test.** `test_honest_pilot_does_not_overrule_a_right_simulator_with_discrete_actions` is expected to fail.
