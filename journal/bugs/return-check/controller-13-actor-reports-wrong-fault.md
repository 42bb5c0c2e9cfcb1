# controller-13: `Actor` reports `INVALID_SENSOR` for invalid rewards

Found by the model tester of the `controller` area. 96 NaN rewards and one NaN observation were reported as a sensor's fault.

**Cause.** Any invalid observation selected `INVALID_SENSOR` once either share exceeded a quarter.

**Fix.** Each share is compared with its own limit.

**Test.** `test_one_invalid_observation_does_not_hide_invalid_rewards` in tests/agent/test_input_check.py.

**Cost.** None.
