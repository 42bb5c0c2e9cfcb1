# restore-8: Receipts of unchanged devices lifted a quarantine

Found by the model tester of the `restore` area. The fix of operator-2 caused it: a second restore released a device and revived its key.

**Cause.** That of [restore-1](restore-1-later-receipt-drops-label.md).

**Fix.** The same.

**Test.** tests/server/test_receipts.py::test_value_that_an_incomplete_restore_repeats_does_not_silently_return

**Cost.** See there.
