# leads-5 (0.8.0): Old replicas never ask an added one for a confirmation (also review-10)

Found by a model tester. Commands exited with 3 although the added replica had uploaded them.

**Cause.** The list of archivers came from `replica.toml`, once.

**Fix.** It follows the membership at each call.

**Cost.** None.

**Test.** `test_status_includes_a_replica_that_the_file_does_not_list` in tests/server/test_repository_peers.py.
