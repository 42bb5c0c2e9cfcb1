# outlier-3: Imputing the mean of a sparse reward hid a harmful policy

Found by a model tester on a live cluster, as a regression of [setpoint-2](setpoint-2-missing-reward.md). With only a terminal reward and 10% missing, the policy acted on 0.95 of the days instead of 0.21.

**Cause.** Without a recent episode of equal length, each missing zero became a share of the terminal reward, and a missing terminal reward became zero. Both widened the spread of the returns.

**Fix.** `ReturnEstimator` imputes the median. The episode has no return if a recent episode had a reward that outweighed its others at the same distance from the start or the end.
The share is now 0.22. It was 0.13 while the check omitted outliers, as in the table of [outlier-1](outlier-1-trial-ignores-frequent-harm.md). The remainder is [trial-2](trial-2-median-imputed-for-few-rewards.md).

**Test.** `test_harmful_policy_is_refused_with_missing_sparse_rewards` in tests/agent/test_return_check.py.

**Limit.** If the one reward is at a random step, nothing shows that it is the missing one. A harmful policy then acts on 0.66 of the days (93ea693: 0.89).
