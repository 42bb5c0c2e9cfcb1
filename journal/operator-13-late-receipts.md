# operator-13: A second restore ignored receipts that the first one lacked

Found by the model tester of the `operator` area. Once the restored cluster had extended the backup, a key rotation and an exclusion were
counted and not applied.

**Cause.** Every receipt before the backup's position was taken to be in it, also those in the version gap of a restore.

**Fix.** `missed_receipts.py` compares the last receipted value of each key, label set, quarantine and exclusion before a restore with the
log, and the restore fails unless the log has or supersedes it. Comparing entry IDs would be shorter, but 0.6.0's receipts and restores have
none. The changes are not applied, because the restored cluster's operators acted without them.

The reverse case is fixed too: when the older backup is restored again, the incomplete cluster's receipts no longer revive the replaced key
or drop the exclusion.

**Test.** tests/server/test_receipts.py::test_receipt_that_an_earlier_restore_lacked_fails_the_restore

**Cost.** For 0.6.0's receipts, which have no time, the check can name a quarantine that a receipt it was not given superseded.

**Open again after a skip.** The first restore now fails and names the missing changes. If `--skip-failed-receipts` overrides that, the skip is recorded.
The restore of a later backup then exits with 0 and lacks them, even with that operator's own directory (one run of the script with that option).
The fix to try is to honour the record only for directories of copies, or for abandoned epochs.
`test_skipped_change_is_named_if_its_operator_directory_is_passed_later` in tests/server/test_restored_epochs.py is expected to fail.
