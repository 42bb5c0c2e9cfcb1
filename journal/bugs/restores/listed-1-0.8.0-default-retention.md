# listed-1 (0.8.0): By default, old versions depended on the bucket alone

A model found it in the manual: after 30 days, losing the bucket lost saved versions although every replica survived.

**Cause.** `retention_days` had a default of 30.

**Fix and cost.** See [retention by choice](../../decisions/retention-by-choice.md).

**Test.** `test_directory_repository_permits_no_pruning_unless_it_is_trusted` in tests/cluster/test_retention.py.
