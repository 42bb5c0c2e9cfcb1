# window-2: A restore ignores saved receipts in a `--receipts` directory (open)

Found by a model tester. After the restored cluster of [window-1](window-1-older-backup-misses-receipts.md) was renamed and passed as `--receipts`, the restore
was refused. With `--skip-failed-receipts`, it lost a key rotation that this directory held.

**Cause.** `collect_receipts` reads `replayed-receipts-*` only at the path that took the backup.

**Fix.** Untried: read them in every directory.

**Test.** None yet.
