# review-5 (0.8.0): The only copy of old rounds is never uploaded

Found by a model reviewer. A replica that had pruned less than its peers kept rounds that the new repository skipped, and never pruned again.

**Cause.** The copy read only repositories, and ran only on pruned replicas.

**Fix.** Every replica copies, and starts with the partitions that it still has.

**Cost.** Two listings every 10 minutes on an unpruned replica.

**Test.** `test_replica_with_the_only_copy_of_old_rounds_uploads_them_and_prunes_again` in tests/deployment/restore/test_moves.py.
