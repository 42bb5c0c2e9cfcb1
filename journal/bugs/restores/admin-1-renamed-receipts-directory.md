# admin-1: A restore skipped the receipts of a renamed cluster directory

Found by the model tester of the `admin` area. After `mv fleetgrad-cluster old`, `backup restore` without `--receipts` exited with 0, and
undid a revocation and a key rotation.

**Cause.** The restore took the missing directory for a lost one.

**Fix.** It looks for the same path with one component renamed, and fails if that has receipts of this cluster which follow the backup and were
not passed. It does not apply them unasked, since they may be those of a copy that ran as a test. [variant-4](variant-4-copy-passes-for-moved-receipts.md)
says why a missing directory alone cannot fail the restore.

The same check of earlier restores no longer forgets a missed rollback after a further restore that kept the weights. That was found by reading.

**Test.** tests/server/test_receipts.py: `test_renamed_directory_of_the_backup_must_be_passed_if_it_has_later_receipts` and
`test_missed_rollback_still_fails_the_restore_after_another_incomplete_restore`

**Cost.** None.
