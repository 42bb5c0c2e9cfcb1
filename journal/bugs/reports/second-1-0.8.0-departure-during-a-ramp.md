# second-1 (0.8.0): Homes that left during a ramp of the fleet vanished from the report

A model tester of the fix of user-2 showed it on a live cluster: a reliable -1.01 kWh for a true +0.3, without a warning.

**Cause.** Such a device's last share is that of a step. Only the ramp's final share was mapped to the period's, so the device was skipped.

**Fix.** Every step's share is mapped, also for a period that begins during the ramp.

**Test.** `test_devices_that_leave_during_a_ramp_of_the_fleet_keep_their_group` in tests/reports/test_ramped_pilots.py.
