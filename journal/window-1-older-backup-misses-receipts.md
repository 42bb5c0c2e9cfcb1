# window-1: A second restore from an older backup undoes a revocation (open)

Found by a model tester. The original directory had moved, and a restore of a newer backup had taken its path. A restore of the older backup
without `--receipts` exited with 0, and lost a revocation from between the two backups.

**Cause.** `save_replayed_receipts` gets only the receipts that follow its own backup.

**Fix.** Untried: save every receipt that was read.

**Test.** tests/known_issues/test_operator.py, as an expected failure
