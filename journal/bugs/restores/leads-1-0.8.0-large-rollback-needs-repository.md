# leads-1 (0.8.0): A large rollback to a pruned version needed the repository

A model reviewer suspected it as review-9, and a model tester showed it. Replicas without access to the store stalled at the entry, and a takeover after `--abandon-current` failed.

**Cause.** A rollback of over 1 MB omitted its update, so the log was not self-contained.

**Fix.** In log format 3, an operator's rollback first commits its whole coefficients as parts, which a `LargeRollback` lists. They do not depend on the head, so rounds may come between them, and a repetition reuses them.

**Rejected.** Copying the weights from a peer, and uploading them beside the log: two more paths, each of which must be complete before a confirmation.

**Cost.** Such a rollback adds the encoded policy to the log for ever, and takes one commit for each megabyte.

**Limit.** An automatic rollback still omits a large update; snapshots pin the versions that the learner refers to. So does a rollback before the rolling upgrade has ended. Existing entries are unchanged.

**Test.** `test_replica_applies_a_large_rollback_without_its_source` in tests/server/test_large_rollback.py.
