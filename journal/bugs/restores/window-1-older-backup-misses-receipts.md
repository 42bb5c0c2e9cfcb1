# window-1: A second restore from an older backup undoes a revocation

Found by a model tester. The original directory had moved, and a restore of a newer backup had taken its path. A restore of the older backup
without `--receipts` exited with 0, and lost a revocation from between the two backups.

**Cause.** `save_replayed_receipts` gets only the receipts that follow its own backup.

**Fix.** A restore saves every receipt that it read. A receipt that the operator skipped then failed the restore of each later backup again.
So the file's name has the restored version, and a backup that continues that restore does not report those receipts a second time.

**Test.** tests/server/test_chained_restores.py: `test_older_backup_gets_the_receipts_that_the_first_restore_read`, and 20 generated chains of five restores.
The chains also showed [a needless refusal](review-epochs-1-needless-conflict.md).

**Cost.** The file grows with the cluster's whole history of receipts.
