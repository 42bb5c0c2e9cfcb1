# second-2 (0.8.0): After a revocation by label, `rollout show --wait` counted only its last page

A model tester showed this regression of the fix of stop-7 on a live cluster: "10 of 10" and exit status 0, while 200 revoked devices acted.

**Cause.** Pages are joined into one stop only if each has 1,000 devices, and a stop awaited only its own.

**Fix.** A revocation awaits every revoked device that may hold a lease; only its own count as stopped. Joining all revocations within 30 s, as suggested, would let an earlier command's acknowledgements complete a later one.

**Cost.** If the pages are not joined, the wait can need nearly every device to acknowledge. It also awaits the stragglers of earlier revocations.

**Test.** `test_revocation_awaits_the_devices_of_its_small_earlier_batches` in tests/server/devices/test_stop_wait.py.
