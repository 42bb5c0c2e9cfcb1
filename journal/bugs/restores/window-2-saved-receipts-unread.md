# window-2: A restore ignores saved receipts in a `--receipts` directory

Found by a model tester. After the restored cluster of [window-1](window-1-older-backup-misses-receipts.md) was renamed and passed as `--receipts`, the restore
was refused. With `--skip-failed-receipts`, it lost a key rotation that this directory held.

**Cause.** `collect_receipts` reads `replayed-receipts-*` only at the path that took the backup.

**Fix.** `read_receipts` reads these files in every directory, like any other receipt.

**Test.** tests/server/test_chained_restores.py::test_older_backup_gets_the_receipts_that_the_first_restore_read

**Cost.** None.
