# skip-2: An abandoned test's receipts hid a missed quarantine and exclusion

Found by a model tester. A test cluster set a share, and quarantined and released a device. The original then excluded that label and quarantined that device, and a restore lacked both receipts.
The restore of the next backup was given every directory, but named nothing and lacked both changes.

**Cause.** `_check_restore` compared only the last value of each property, in the order of versions. An abandoned epoch has the higher versions, but the earlier changes. Keys, labels and rollbacks had the same defect.

**Fix.** Each epoch is checked separately. A change of another epoch supersedes a value only if the archive shows that, and a rollback only if its `unix_time` is later.
Removing the skipped receipts first would not cover a test whose receipts the first restore had not read. Sorting by time would not cover receipts of release 0.6.0.

**Test.** tests/server/test_restored_epochs.py::test_abandoned_receipts_do_not_hide_a_missed_change, in both formats.

**Cost.** Where the order of two epochs' changes is unknown, the restore fails and names a change that may have been superseded.
