# replay-5: A replayed receipt of 0.6.0 hides an omitted quarantine

Found by a model tester on a live cluster. Release 0.6.0 quarantined and released a device after the backup, and a second directory quarantined it after the upgrade.
A restore without `--receipts` exited with 0 and lacked the quarantine.

**Cause.** As in abandon-1, the replay gives a receipt without a time a later one. `find_lost_changes` took that entry for a repetition of the omitted change.

**Fix.** It counts only entries for which `_has_original_time` holds, like `find_missed_changes`.

**Test.** `test_replayed_receipt_without_unix_time_hides_no_omitted_change` in tests/server/test_restored_epochs.py fails without the fix.
