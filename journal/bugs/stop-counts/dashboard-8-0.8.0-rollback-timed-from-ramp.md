# dashboard-8 (0.8.0): a rollback's stop was timed from an earlier ramp

A model tester saw "58 s after the command" 6 s after a rollback.

**Cause.** That of [limits-2](limits-2-0.8.0-wait-counts-earlier-stop.md).

**Fix.** Each command is a stop of its own, and a ramp's step is none.

**Cost.** None.

**Test.** tests/server/devices/test_stop_wait.py::test_rollback_during_a_ramp_is_a_stop_of_its_own
