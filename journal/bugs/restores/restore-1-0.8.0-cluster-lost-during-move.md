# restore-1 (0.8.0): A cluster that is lost during `repository init` cannot be restored

Found by a model tester. The old repository said to restore from the new one, which had no entries. A pruned backup's restore fenced the new one and ended with an `AssertionError`.

**Cause.** The old repository was closed at once, and a restore refused a closed one. The takeover's uploader could not write a snapshot.

**Fix.** The old repository is closed last, and every restore follows a closed one into its successor, which the takeover fills. `--fork` continues it if the successor is lost. See [repository-moves](../../decisions/repository-moves.md).

**Cost.** While the new repository fills, each segment also reads the old one's head.

**Test.** `test_closed_repository_leads_to_its_empty_successor` in tests/deployment/restore/test_moves.py, and test_move_model.py.
