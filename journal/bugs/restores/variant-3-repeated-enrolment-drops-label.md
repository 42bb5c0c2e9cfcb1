# variant-3: A second restore dropped a new device's label

Found by the model tester of the `variant` area. A device that was enrolled again after an incomplete restore lost its opt-out.

**Cause.** The fix of restore-1 recorded replaced values only for enrolled devices.

**Fix.** A new device's labels count as replacing absent ones.

**Test.** tests/server/test_receipts.py::test_repeated_enrolment_after_an_incomplete_restore_does_not_silently_remove_a_label

**Cost.** None.
