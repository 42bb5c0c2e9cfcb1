# copies-4: A receipt counted as skipped although no restore had named it

Found by a model tester, as a regression of b7b71c1. A restore omitted a share that was under an hour old, and exited with 0. Two hours later, a restore failed with "an earlier restore skipped it", and `--receipts` did not help.

**Cause.** `skipped_names` had every receipt that a restore found and did not apply.

**Fix.** A restore adds only the unapplied receipts of an epoch in which it named a skipped change. The named receipts alone are too few:
of two key rotations only the last is named, and passing the copies would apply the first.

**Test.** tests/server/test_receipt_copies.py::test_receipt_that_no_restore_named_can_be_passed_later, and the tester's script.

**Limit.** Copies that a restore has named and skipped stay skipped, also if that restore was a test without `--allow-running-original`. Later restores name them.
