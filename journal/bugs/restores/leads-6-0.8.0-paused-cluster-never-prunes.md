# leads-6 (0.8.0): A cluster that commits no version never prunes

A model tester found it. With `retention_days = 0`, `first_index` was still 1 after 2,173 rounds of a pause.

**Cause.** `find_expired_partitions` keeps every partition whose version is not stale.

**Open.** No fix was attempted. The fix to try is to apply that condition only to partitions with decisions. Pruning removes only a prefix, so a pause after recent decisions also needs those pinned.
That condition alone would pass the test, but not the script, which trains two versions first. A fleet also keeps submitting during a pause, and the base versions of those decisions are not stale either.

Dropping the condition is unsafe. Staleness is what tells a retry from a new submission with an expired number. The retry of a pruned, applied submission whose base is still current would get `CONFLICT`,
and the device would submit that gradient again under a new number. The bug costs only disk space, during a pause longer than the retention.

**Test.** An expected failure in tests/known_issues/test_storage.py.
