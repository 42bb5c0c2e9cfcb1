# leads-6 (0.8.0): A cluster that commits no version never prunes

A model tester found it. With `retention_days = 0`, `first_index` was still 1 after 2,173 rounds of a pause.

**Cause.** `find_expired_partitions` keeps every partition whose version is not stale.

**Open.** One option is to apply that condition only to partitions with decisions. Pruning removes only a prefix, so a pause after recent decisions also needs those pinned.
That condition alone would pass the test, but not the script, which trains two versions first. A fleet also keeps submitting during a pause, and the base versions of those decisions are not stale either.

Dropping the condition is unsafe. Staleness is what tells a retry from a new submission with an expired number. The retry of a pruned, applied submission whose base is still current would get `CONFLICT`,
and the device would submit that gradient again under a new number. The bug costs only disk space, during a pause longer than the retention.

**The attempt.** With the condition dropped, an archive of 21 versions and 40 paused rounds, in partitions of 8, was pruned. Three things then failed:

- The retry of the submission that version 21 applied got `CONFLICT`, once the manifest had left the cache.
- Reading version 20 raised `PrunedHistoryError` without the repository, although it is still a valid base.
- `verify_recent_rows` raised the same error.

The last two need a snapshot that pins every version from `min_base_version` on, with its entries. The first needs the digest of every decision that is not stale, and a pause for too few agents keeps adding those.
Answering `EXPIRED` instead needs no digests, but a device with a lost sequence number would then never get its `CONFLICT` during that pause. Either changes the snapshot's format or a documented outcome, so neither was built.

**Size.** In virtual time with 30 agents, 960 rounds of an operator's pause decided no submission, and each entry had 166 bytes. That is 0.5 MB a day, before the archive's indexes.

**Test.** An expected failure in tests/known_issues/test_storage.py.
