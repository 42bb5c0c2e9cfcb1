# operator-6: A restore dropped a receipted revocation

Found by the model tester of the `operator` area. Without the installer's receipts, a stolen device's revocation was ignored, and a repeated
enrolment let it act.

**Cause.** Names that were not enrolled were filtered out silently, also for quarantines.

**Fix.** The restore takes the enrolment from any later receipt, or fails and names the device. A placeholder enrolment was rejected: it
would not ban the stolen key, and would hide that receipts are missing. A lost laptop must not make a backup unusable, so
`--skip-failed-receipts` restores anyway and lists each failure.

**Test.** tests/server/test_receipts.py::test_receipt_for_an_unknown_device_fails_the_restore

**Cost.** One more option.
