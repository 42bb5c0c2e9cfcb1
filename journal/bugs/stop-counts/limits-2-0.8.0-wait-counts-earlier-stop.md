# limits-2 (0.8.0): during a ramp, `--wait` counted an earlier stop

A model tester stopped 400 devices during an unrelated ramp, and then 20 hospitals with `--wait`. It exited with 0 at "400 of 420", while all hospitals acted.
By reading, it also found that a revocation resets another operator's wait.

**Cause.** The table had one stop for the whole fleet, and kept the first for as long as any ramp ran.

**Fix.** Each row names the command that stopped it, and `--wait` passes its own index and labels. The script now prints "0 of 20", and exits with 1. [The decision](../../decisions/wait-for-one-command.md) has the rules.

**Cost.** 8 bytes for each device. A repeated command stops nobody itself, so it waits for all of its online devices.

**Test.** tests/server/devices/test_stop_wait.py::test_other_commands_neither_end_nor_prolong_a_wait, and test_revocation_during_a_wait_does_not_reset_it
