# followup-1: A fetch that was answered late hid a device that may act

Found by a model tester on a live cluster. One replica's gateways paused for 2 s, and 24 devices got their leases elsewhere. The operator rolled back or revoked,
and the gateways then answered the old requests. `rolled_back_count` or `unstopped_count` was 18.

**Cause.** Reports were ordered by when they were answered, not by when they were sent.

**Fix.** A report has its request's counter. The last answered report still gives the activity, release and fault. Sessions, workers and collectors also keep the earlier reports
whose counter no later one exceeds (`select_records`), and a device counts if any of them has a permission or lacks the rollback. An earlier report is dropped by a higher counter,
by a report under a new key, or by one that is 1,500 s later, which shows that the counter restarted. A worker adds its own pause to those 1,500 s.
Reports of release 0.6.0 have no counter, so one is taken to follow an entry only if it is 1,500 s later. The tester's three C cases now count 24 of 24, and both Python cases omit no device.

**Rejected by reading.** With one report per device, ignoring lower counters would delay the faults and permissions of a device whose counter restarted,
and the result would depend on the order of collection.

**Cost.** A record grows from 26 to 38 bytes. The unreleased formats of both report files changed; that of 0.6.0 is still read. A device whose counter restarted, or that fetched from 0.6.0,
can count until it fetches 25 minutes later. In a rolling upgrade, 5 stopped devices stayed counted after their first fetch, and left with one 30 minutes later (libfaketime).

**Tests.** tests/server/test_delayed_fetches.py.

**Open.** If the gateway that answered the newer request is unreachable or crashes before a collection, the higher counter is unknown, and the delayed request still hides the device.
An attempt counted every device in a gap until a fetch 1,500 s after its end. It failed four cases of `test_permitted_devices_count_after_a_loss_until_they_fetch_or_a_lease_ends`,
because a plain fetch after a crash looks the same. The expected failure is in tests/known_issues/test_delayed_fetch_in_gap.py.
By reading, a delay above 1,500 s that the worker's monotonic clock does not show as a pause is also taken for a restart.

**0.8.0** closes this bug: see [acknowledged-stops](../../decisions/acknowledged-stops.md).
