# stop-10: After a restore, `--wait` succeeded by the control group's polls

A model tester of the fix of stop-9 found it; that fix caused it. With 10 of 200 devices in a pilot, the wait exited with 0 once the other 190 had polled, while all 10 acted.

**Cause.** A restore presumes a lease for every device. That is safe against the command, but the fix also counted each one for it.

**Fix.** A presumed lease counts for the restore only if its share of 0 ended the device's period in the rollout.

**Cost.** If no device was in the rollout, nothing counts for the restore, and its wait exits with 1 while a device is offline. That is the answer for any stop whose own devices are all silent.

**Test.** `test_control_group_does_not_complete_the_stop_of_a_restore` in tests/server/devices/test_presumed_lease_wait.py.
