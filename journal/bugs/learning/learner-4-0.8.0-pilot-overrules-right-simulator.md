# learner-4 (0.8.0): an honest pilot overrules a right simulator

**Found by** a model developer, in a control run. With `VanTask`, a right simulator and 50 honest devices on seed 8201, the mean correction of 30 minutes is 0.25 before [confirmed steps](../../decisions/confirmed-steps.md), and about 0.4 with them.
The alert is false. The gain is 0.26 to 0.28, and was 0.01 before. Under `sign_flip_small` on seed 9401, the mean correction rose from 0.06 to 0.54.

**Cause.** Members run 4 episodes, and the devices 8. If returns are skewed, the direction of a unit row depends on that count. With the default of 64 episodes, 0.8.0 has a mean correction of 0.93.
Comparing lagging rows at their own version had left 0.30.

**Fix.** Before the correction rises, [controls](../../decisions/controls-and-null-space.md) run the agents' episode count, and a dissent that they share does not count. The three cases above have a mean correction of 0.00.

**Test.** `test_honest_pilot_does_not_overrule_a_right_simulator_with_discrete_actions` fails without the fix.

## Pilots of up to ten devices

A model tester found mean corrections of 0.48 to 0.60 with 7 to 10 devices. The controls ran the parent version, plus a shift for the lag that members of 4 episodes had measured. And rounds of under 5 rows ran none.
They now run the rows' median version, from 3 rows. Such a round can take seconds longer ([learner-8](learner-8-controls-exceed-the-step-timeout.md)).

| Devices; seed | Mean correction before | After |
|---|---|---|
| 10; 7223 | 0.63 | 0.00 |
| 7; 7221 | 0.39 | 0.11 |
| 9; 9322, not tuned on | 0.23 | 0.07 |
| 5; 9323, not tuned on | 0.84 | 0.05 |

Pilots of 5 and 7 devices still overrule the wrong simulator of `ice_store`, with the same gain. `test_honest_pilot_of_up_to_ten_devices_does_not_overrule_a_right_simulator` fails without the fix.

That tester also ran five right simulators with 6,000 to 30,000 steps in a gradient, where the controls have fewer episodes than an agent. Their mean correction was 0.00, so that suspicion is dropped.
A sixth task lost 1.2 with the automatic discount, before and after the controls, and gained 0.5 with `discount = 1`.

**Open.** Two devices have a mean correction of 0.93, because they run no controls. One and three devices on slow links were rolled back once, after the chance dissent of a round. Two devices lost no gain.
Running the controls for them was undone for its cost, in learner-8. `test_two_honest_devices_do_not_overrule_a_right_simulator` is expected to fail.
