# counter-1: The upper bound of `lacks_rollback` changed the reported activity

Found by a model tester on a live cluster. After a rollback and an upgrade, or a restart of the request counter, current devices showed as `older_version` and left the online counts until a fetch 25 minutes later. It was a regression of the fix of followup-1.

**Cause.** `read_rows` and `_add_devices` used the bound for the activity too.

**Fix.** The last report's own order decides the activity and the online counts. `lacks_rollback` and `rolled_back_count` keep the bound.
`rollout show` counts from the devices' records, so these have a new field, `is_rollback_unconfirmed`, for the difference. The saved and exchanged reports are unchanged.
The tester's upgrade case now gives 6 `latest_version` and 2 `faulty`, and the restarted counters give 6 `latest_version`, all online. Both upper bounds are as before.

**Cost.** A device whose delayed request was answered after a rollback shows its reported activity, although it lacks the rollback. It stays in `rolled_back_count`.

**Test.** `test_device_that_fetched_the_rollback_has_its_reported_activity` in tests/server/test_delayed_fetches.py.
