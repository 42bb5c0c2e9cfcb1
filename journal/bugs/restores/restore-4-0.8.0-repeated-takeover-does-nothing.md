# restore-4 (0.8.0): A second takeover with the same options returns the old cluster

Found by a model tester. After a paused cluster had confirmed changes and was lost, the command exited with 0 and its first report.

**Cause.** It inferred that the cluster had never run from an equal version.

**Fix.** It compares the repository's epoch and head hash with those of the directory's initial log.

**Cost.** A takeover that is killed between the directory's rename and the upload of a replaced key is refused with `is not empty`. That directory is a whole cluster.

**Test.** `test_repeated_takeover_returns_its_report_only_while_the_cluster_has_confirmed_nothing` in tests/deployment/restore/test_moves.py.
