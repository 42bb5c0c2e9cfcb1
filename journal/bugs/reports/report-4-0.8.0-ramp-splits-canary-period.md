# report-4 (0.8.0): With `--canary`, a ramp's steps still started periods

A model tester of the fix of user-1 found it: the report covered 21 hours of 12 days.

**Cause.** Each device joined the comparison at its own step, and a stage began whenever those reached a tenth.

**Fix.** A device that a ramp adds starts no stage, like an enrolment.

**Test.** `test_ramp_of_the_rollout_does_not_split_a_canary_comparison` in tests/reports/test_ramped_pilots.py.
