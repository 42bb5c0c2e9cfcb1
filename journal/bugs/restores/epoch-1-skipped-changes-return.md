# epoch-1: The next restore applied the changes that a restore had skipped

Found by a model tester, as a regression of 7ff245c. A restore skipped a deleted cluster's changes. A restore of the same backup, given the new directory, exited with 0 and had them.

**Cause.** The bundle held skipped receipts like applied ones.

**Fix.** A bundle has only applied receipts, and the restore's own receipt lists the names of the others. A copy with such a name is never applied, even if its directory is passed.
The generated chain test now also discards clusters and skips their receipts.

**Test.** tests/server/test_receipt_copies.py::test_skipped_change_does_not_return_with_the_same_backup, and the tester's script.

**Cost.** Each restore of a backup from before the skip needs `--skip-failed-receipts` while the copies exist.
