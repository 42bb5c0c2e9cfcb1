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

**It returned after a skip.** The first restore now fails and names the missing changes. If `--skip-failed-receipts` overrode that, the skip was recorded.
The restore of a later backup then exited with 0 and lacked them, even with that operator's own directory.

**Second fix.** `RestoreRecord.omitted_names` has the receipts that were skipped only because their directory was not passed. If a later restore reads that directory,
it names each such change that the log neither has nor supersedes. A receipt's own directory also has priority over its copy, in any order of `--receipts`.
The skip of an abandoned epoch still holds. The record states the difference, because a later archive no longer shows which epoch was abandoned.

**Test.** `test_skipped_change_is_named_if_its_operator_directory_is_passed_later` in tests/server/test_restored_epochs.py. Without the fix, 9 of its 10 cases fail.
On a live cluster, the tester's script with that option is now refused with both changes named (one run).

**Cost.** The record has one more field. Each restore that reads that directory needs the option, until the changes are repeated.
