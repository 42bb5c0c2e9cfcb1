# storage-2 (0.8.0): Raising `round_seconds` pruned young rounds

A model tester found it: after `round_seconds=3600`, replicas pruned rounds that were minutes old.

**Cause.** The retention was divided by the current `round_seconds`.

**Fix.** Each round counts with the setting that it had; see [retention by choice](../../decisions/retention-by-choice.md).

**Test.** `test_each_round_ages_by_its_own_length` in tests/storage/test_pruning.py.
