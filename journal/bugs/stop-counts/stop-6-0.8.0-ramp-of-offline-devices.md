# stop-6 (0.8.0): a ramp's wait succeeded if all of its devices were offline

A model tester ramped 50 silent devices to 0. The wait exited with 0 at once, while all held leases.

**Cause.** A scheduled device was in no count if it had been offline before the command, or had no lease yet.

**Fix.** The former counts as offline and unstopped, and the latter as scheduled if it is online. A resumed device with a lease counts even if it is offline.

**Cost.** None.

**Test.** tests/server/devices/test_stop_wait.py::test_ramp_that_has_reached_no_device_is_no_success, and the property in test_wait_invariant.py
