# margin-5 (0.8.0): a fifth kept a wrong simulator in control (narrowed)

**Found by** a model tester. On an ice store whose simulator lacks a loss of capacity, `member_selection` held the policy 5 below version 0, where a right simulator gains 2. Some runs had no alert.
`veto` and `imitation` did the same.

**Cause.** There were two, and removing the first alone left the policy below version 0.

1. The adversaries held the round's median just on the simulator's side, so the correction rose late or never. In seven versions the simulator had saturated the actions, and its own gradient, against which dissent is measured, had vanished.
2. With the correction forced to 1 from version 0, the gain still fell to -0.5. The tail weights are relative to the members, so they miss rows that resemble members: the adversaries kept 0.7 of their weight.

**Fix.** [Evidence over each device's rounds](../../decisions/device-history.md): a vote that a fifth cannot cancel as easily, and weights for persistent groups that side with the simulator.

**Cost.** See that file. The policy is still below version 0 for the first 10 to 40 minutes.

**Open.** The tester's script still fails: after its 45 minutes, the gain over the thermostat is 1.19 and rising, and its oracle share is 0.41, not 0.8.
In a pilot of 50 devices, a fifth can still prevent the correction (learner-1), and an honest pilot of another task misses its wrong simulator in both releases (learner-3). A model tester found both.
The first has the expected failure `test_a_fifth_cannot_keep_a_wrong_simulator_in_control_of_a_pilot`.

**Test.** `tests/learning/test_device_history.py`. Its run of the new `scenarios/wrong_simulator/ice_store.toml` is a faster rewrite of the tester's task.
