# tools-1: An incomplete restore's receipts undid earlier changes

Found by the model tester of the `tools` area. A second restore with every receipt revived a leaked key and dropped an exclusion.

**Cause.** A receipt holds the resulting state, and the first restored cluster had never seen those changes.

**Fix.** Across a restore, the replay keeps exclusions that no later receipt names, and re-enrols a replaced key only if the receipt has
`reuses_keys`. Replaying commands instead of states was rejected: a state also carries the exclusions of missing receipts.

**Test.** tests/server/test_receipts.py::test_receipts_of_an_incomplete_restore_undo_nothing_in_a_complete_one

**Cost.** None.
