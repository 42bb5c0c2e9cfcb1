# restore-7: A late receipt of a replaced server key was ignored

Found by the model tester of the `restore` area. Any newer receipt in the directory hid a revocation.

**Cause.** Only the current key's prefix was read.

**Fix.** The archive's record keeps the earlier public keys, and their receipts apply. Keys that 0.6.0 replaced are unknown.

**Test.** tests/server/test_receipts.py::test_late_receipt_under_an_earlier_server_key_is_applied

**Cost.** None.
