# bundle-1: A restored cluster's earlier change hides a later one of the original

Found by a model tester on a live cluster. After a return to the original, a restore of the restored cluster's backup exited with 0 without the original's quarantine, key and exclusion.

**Cause.** Any entry after a restore supersedes a missed change, whatever its time. The fix of replay-1 extended that to replayed receipts.

**Fix.** That fix was undone.

**Still open** if the backup itself has the earlier change. Comparing the two times has not been tried.

**Test.** `test_earlier_release_in_a_restored_cluster_hides_no_quarantine` in tests/server/test_restored_epochs.py, whose second case is expected to fail.
