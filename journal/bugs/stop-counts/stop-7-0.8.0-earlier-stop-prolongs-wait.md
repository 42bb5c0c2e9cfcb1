# stop-7 (0.8.0): `rollout show --wait` counted the devices of an earlier stop

A model tester revoked 10 devices after a stop of 200 others. All 10 acknowledged, but the wait failed at "10 of 12".

**Cause.** Without labels, every unstopped device was pending.

**Fix.** A revocation awaits its own devices, a rollback the rolled-back ones, and a share those with its labels.

**Cost.** None.

**Test.** tests/server/devices/test_stop_wait.py::test_last_stop_does_not_await_the_devices_of_an_earlier_one
