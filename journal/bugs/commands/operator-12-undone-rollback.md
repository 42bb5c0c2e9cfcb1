# operator-12: A restore repeated a rollback that was undone

Found by the model tester of the `operator` area. `rollback 0` and then `rollback 5`, after a backup of version 4, restored version 0's
weights.

**Cause.** A receipt whose source was not in the backup was skipped for the one before it.

**Fix.** `find_rollback_source` follows the ancestry: an earlier rollback counts only if it precedes the later one's source.

**Test.** tests/server/test_receipts.py::test_restore_follows_the_ancestry_of_the_last_rollback

**Cost.** None.
