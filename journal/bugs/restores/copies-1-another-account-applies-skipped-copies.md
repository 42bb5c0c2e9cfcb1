# copies-1: Another account's restore applied skipped copies

Found by a model tester. A restore skipped a test cluster's changes. Another account passed that directory of copies with `--receipts`, and its restore exited with 0 and had them.

**Cause.** `skipped_names` counted only for directories below the current `XDG_STATE_HOME`.

**Fix.** It counts for every directory that has the name of a directory of copies, and for a renamed one that holds the record that skipped the receipt.

**Test.** tests/server/test_receipt_copies.py::test_skipped_copy_is_not_applied_by_another_account, and the tester's script.

**Limit.** The skip is unknown to a restore that reads no record of it. A renamed directory of copies without that record counts as the cluster's own directory.
