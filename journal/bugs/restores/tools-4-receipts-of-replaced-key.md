# tools-4: Receipts under a replaced server key were ignored

Found by the model tester of the `tools` area. A second restore from the old backup dropped a revocation, with exit code 0.

**Cause.** Only files with the prefix of the backup's key were read.

**Fix.** A restore fails if a directory's newest receipt has another key.

**Test.** tests/server/test_receipts.py::test_later_receipt_under_a_replaced_server_key_fails_the_restore

**Cost.** None.
