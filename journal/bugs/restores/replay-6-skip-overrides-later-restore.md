# replay-6: An old skip overrides a later restore that applied the skipped changes

Found by a model tester on a live cluster. One restore skipped the copies of four changes, and its cluster took a backup. A second restore applied them, and its directory was lost.
The restore of that backup with every directory of copies exited with 0 and lacked all four.

**Cause.** `collect_receipts` kept the skip of the backup's history, although a newer bundle had the receipts.

**Fix.** The newest passed bundle overrides such a skip if it follows the backup, as the receipts' own directory does. The restore applies the revocation and names the other changes.

**Test.** `test_skipped_change_that_a_later_restore_applied_is_named` in tests/server/test_restored_epochs.py fails without the fix.
