# epoch-4: An abandoned restore applied if its clock was ahead

Found by a model tester, as a regression of 5f3ddc3. After a failback and the loss of the directory, the abandoned cluster's key overwrote a newer one.

**Cause.** The copies of a restored cluster at the path that took the backup applied unless times showed that it was abandoned.

**Fix.** They are named, and apply only if passed ([epoch-2](epoch-2-clone-receipts-applied.md)). For passed receipts, times still decide whether a cluster was abandoned.

**Test.** tests/server/test_receipt_copies.py::test_change_of_a_deleted_restored_cluster_at_the_source_path_is_named, and the tester's script.

**Cost.** After the loss of a restored cluster's directory, the restore of an older backup needs `--receipts` with the copies.
