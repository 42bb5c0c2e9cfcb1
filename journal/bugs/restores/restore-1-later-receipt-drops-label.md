# restore-1: A second restore dropped a confirmed label

Found by the model tester of the `restore` area. An opted-out device acted. The fix of tools-1 had covered only keys and exclusions.

**Cause.** A receipt holds all of a device's labels, and the check for missed receipts took them as one value.

**Fix.** Each label is a value of its own. If a later cluster's receipt sets a value back to one that an earlier receipt replaced, the
restore fails and names it.

**Test.** tests/server/test_receipts.py::test_value_that_an_incomplete_restore_repeats_does_not_silently_return

**Cost.** A deliberate reversal is named too, if the backup precedes both changes and a restore lies between them.
