# restore-7 (0.8.0): A repository that an unpruned replica fills lacks `policies/`

Found by a model tester. After the old repository's deletion, a pruned replica could not export old versions.

**Cause.** Policies were copied only after a skip.

**Fix.** Each pruned replica stores the missing ones, oldest first. Each follows from the previous one and the entries, so `has_whole_history` is true without the old repository, and repositories that 0.8.0 left incomplete are repaired.

**Cost.** If the old repository is deleted first, those exports fail until the background copy has run. Pruned replicas list `policies/` every 10 minutes.

**Test.** `test_pruned_replica_reads_every_version_from_a_repository_that_an_unpruned_one_filled` in tests/deployment/restore/test_moves.py.
