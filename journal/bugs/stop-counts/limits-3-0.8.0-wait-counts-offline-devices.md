# limits-3 (0.8.0): `--wait` counted offline devices as stopped online devices

A model tester saw exit 0 at "498 of 516 online devices" during a ramp. Only 50 were online, and 18 of them acted.

**Cause.** `stopped_count` lacked the condition that the device is online.

**Fix.** It has that condition, and `offline_stopped_count` has the others. The script now waits until 0 of the 50 act.

**Cost.** That script then exits with 1, since 1,299 other devices took a lease during the ramp and left. See [review-4](review-4-0.8.0-silence-ends-wait.md).

**Test.** tests/server/devices/test_stop_wait.py::test_offline_devices_do_not_count_as_stopped_online_devices
