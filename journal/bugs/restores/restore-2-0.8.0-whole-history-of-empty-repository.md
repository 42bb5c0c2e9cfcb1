# restore-2 (0.8.0): `repository verify` shows `has_whole_history` for an empty repository

Found by a model tester. The operator deleted the old repository as documented, and lost the pruned versions.

**Cause.** The check inferred completeness from the absence of a skip.

**Fix.** It also requires the entry that names the repository, which follows any skip. `is_restorable` shows that, and `replaced_by` a closure.

**Cost.** `verify` decodes each entry once more.

**Test.** `test_empty_repository_has_no_whole_history` in tests/deployment/restore/test_moves.py.
