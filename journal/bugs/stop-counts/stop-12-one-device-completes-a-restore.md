# stop-12: After a restore, one device made `--wait` succeed

A model tester of the fix of stop-9 found it. The devices had lost their route for a window before a takeover. One device reached the new cluster, and the wait exited with 0 while 40 of 41 acted.

**Cause.** Devices without a report stopped counting 10 minutes after half of the last round's `active_count` had reported. That count was 0.

| Option | Result |
|---|---|
| Use the peak of `active_count`, also across restores | Still wrong if 49% never arrive, or if the devices poll without gradients |
| Require 95% of that peak | Still wrong without gradients, or if devices take turns |
| Always await a presumed device without a report | Every stop fails for up to 31 days if many devices stay offline |
| **Count a device whose report a restore lost as online at that restore** | Chosen. The restore, and any stop within 10 minutes of it, awaits the device until it reports |

For later stops, such a device is offline from before the command, once half of `active_count` have reported.

**Cost.** stop-9 is open again for a restore with many offline devices. A small rollout needs fewer, because a presumed lease outside it counts only against the restore.

**Test.** `test_restore_awaits_devices_that_never_reach_the_cluster` in tests/server/devices/test_presumed_lease_wait.py.
