# operator-5: A restore skipped unreadable receipts

Found by the model tester of the `operator` area. A revocation in another user's mode 0700 directory was dropped, with exit code 0.

**Cause.** `Path.rglob` ignores `PermissionError`.

**Fix.** `os.walk` reports each failure, and the restore fails with it. It also follows symbolic links, and fails on a directory with only
another key's receipts. A receipt's file name now ends with its checksum, because a flipped bit in a name or key still decoded.

**Test.** tests/server/test_receipts.py::test_unreadable_receipt_fails_the_restore

**Cost.** A restore can now fail for its receipts.
