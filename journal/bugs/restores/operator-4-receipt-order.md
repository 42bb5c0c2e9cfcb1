# operator-4: Receipts were replayed in the wrong order

Found by the model tester of the `operator` area. After a lost reply, a restore preferred the earlier of two key rotations.

**Cause.** A retry reported the current version with the entry's old index, and receipts were sorted by version.

**Fix.** A replica reports the version at the entry's index. Receipts of 0.6.0 keep their wrong versions, so the restore also sorts by
index, and uses versions only to separate the logs before and after a restore.

**Test.** tests/server/test_receipts.py::test_receipt_of_a_retried_write_keeps_its_position

**Cost.** None.
