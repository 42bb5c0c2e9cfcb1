# dashboard-6 (0.8.0): after a stop, the stable policy was on 0 devices while they acted on it

A model tester saw it for 57 s.

**Cause.** The groups counted only devices in the rollout.

**Fix.** They count every device that may hold a lease.

**Cost.** None.

**Test.** tests/server/devices/test_stop_progress.py::test_stable_policy_counts_a_device_until_it_has_stopped
