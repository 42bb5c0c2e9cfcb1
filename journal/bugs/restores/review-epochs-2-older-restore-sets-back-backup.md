# review-epochs-2: The restore of an older backup set back a newer backup's key

Found in a review of the replay. A cluster was restored from an older backup without a rotation's receipt, and then changed that device's label.
A restore of the newer backup, which had the rotation, exited with 0 and gave the device its replaced key. Labels and quarantines were set back likewise.

**Cause.** The replay knew only the values that receipts had replaced, and not those that the backup's own entries had.

**Fix.** It first reads the backup's history of the devices that later epochs change.

**Test.** tests/server/test_restored_epochs.py::test_restore_of_an_older_backup_does_not_set_back_a_newer_one

**Cost.** If a restore has no [digest](review-epochs-1-needless-conflict.md) or another one, its cluster's deliberate release of a quarantine from the backup is now named too.
