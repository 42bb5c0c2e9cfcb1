# learner-4 (0.8.0): an honest pilot overrules a right simulator

**Found by** a model developer, in a control run. With `VanTask`, a right simulator and 50 honest devices on seed 8201, the mean correction of 30 minutes is 0.25 before [confirmed steps](../../decisions/confirmed-steps.md), and about 0.4 with them.
The alert is false. The gain is 0.26 to 0.28, and was 0.01 before. Under `sign_flip_small` on seed 9401, the mean correction rose from 0.06 to 0.54.

**Cause.** Members run 4 episodes, and the devices 8. If returns are skewed, the direction of a unit row depends on that count. With the default of 64 episodes, 0.8.0 has a mean correction of 0.93.
Comparing lagging rows at their own version had left 0.30.

**Fix.** Before the correction rises, [controls](../../decisions/controls-and-null-space.md) run the agents' episode count, and a dissent that they share does not count. The three cases above have a mean correction of 0.00.

**Test.** `test_honest_pilot_does_not_overrule_a_right_simulator_with_discrete_actions` fails without the fix.

**Open.** A model tester found a mean correction of 0.60 with 10 devices on seed 7223, with the controls. Its other pilots of 7 to 16 devices had at most 0.11.
