# dashboard-2 (0.8.0): after a stop, devices that still acted were counted as off

A model tester saw "Off 3" while all five controllers acted.

**Cause.** `starting_count` required that the device is in the rollout, so a stop returned it to its last report.

**Fix.** It has every device that last reported `off` and may hold a granted lease. One with a presumed lease counts as `unknown`.

**Cost.** A stopped device counts as starting until its acknowledgement arrives.

**Test.** tests/server/devices/test_stop_progress.py::test_device_that_may_still_act_after_a_stop_is_not_off, and test_device_with_a_presumed_lease_is_not_off
