# stop-2 (0.8.0): `--wait` succeeded when its ramp was shortened again

A model tester shortened a ramp twice. The wait of the second command exited with 0 at "0 of 0", while 50 of 50 acted. The fix of limits-2 had caused it.

**Cause.** A row named only its first and last command, and a wait ignored all other rows.

**Fix.** A row names its last two commands. If both are later than the wait's, it counts against the wait. See [the decision](../../decisions/wait-for-one-command.md).

**Cost.** After two later stops of the same devices, a wait needs all of them to acknowledge.

**Test.** tests/server/devices/test_stop_wait.py::test_ramp_that_is_shortened_twice_keeps_the_devices_of_each_wait, and the property in test_wait_invariant.py
