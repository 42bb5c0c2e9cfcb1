# leads-4 (0.8.0): A delayed rollback replaced a later promotion

A model tester found it with a proxy that delayed `training rollback 2` until after `rollout promote 6`.

**Cause.** A rollback conflicted only with another rollback.

**Fix.** It is refused if it would replace the stable policy of a promotion that its author has not seen. A rollback to newer weights leaves that policy, and is accepted.

**Cost.** A concurrent `rollout canary` is also a promotion, so it too can make such a rollback fail. A repetition succeeds.

**Test.** `test_delayed_rollback_does_not_replace_a_later_promotion` in tests/server/test_version_origins.py.
