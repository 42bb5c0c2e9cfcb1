# admin-8: A second restore dropped a `rotate-key --reuse-keys` of release 0.6.0

Found by the model tester of the `admin` area. After a backup, a mistaken rotation and a restore, 0.6.0's command undid the rotation. A second restore
of that backup, with every receipt, enrolled the mistaken key and listed nothing.

**Cause.** The replay lists a return to a replaced key only if the receipt has `reuses_keys` ([tools-1](tools-1-later-receipts-undo-earlier.md)).
Receipts of 0.6.0 lack that field, so it was read as false.

**Fix.** An enrolment's receipt without a time is from before 0.7.0, and may have reused a key. The restore fails and names the key, as the tester's script now shows.

**Test.** tests/server/test_receipts.py::test_key_reuse_in_a_receipt_without_reuses_keys_fails_the_restore

**Cost.** An old receipt that only repeats a key after an incomplete restore looks the same, and so also needs `--skip-failed-receipts`.
