# epoch-7: An unrelated cluster at the original's path failed the restore

Found by a model tester. No `--receipts` could satisfy the error.

**Cause.** The path that took the backup was always read, and receipts under another server key are a failure.

**Fix.** With `--receipts`, that path is ignored if it has another authority, and only receipts of another server key whose cluster was never restored.

**Test.** tests/server/test_receipt_copies.py::test_unrelated_cluster_at_the_source_path_does_not_fail_the_restore, and the tester's script.

**Cost.** An unrelated restored cluster still fails the restore, because a restore by 0.6.0 with `--replace-server-key` looks the same.
