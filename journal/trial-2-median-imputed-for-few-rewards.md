# trial-2: Imputing the median hides a harmful policy if only a few steps have rewards

Found by a model tester on a live cluster, as the remainder of [outlier-3](outlier-3-mean-imputed-for-sparse-reward.md). Episodes had 8 to 24 steps, rewards only in the last four, and 5% of them missing.
The harmful policy acted on 0.90 of the days. 93ea693 had 0.12, and release 0.6.0 had 0.99.

**Cause.** Without a recent episode of equal length, `ReturnEstimator` imputes the episode's median, which is 0. It excepts only a step that outweighs all others together. The errors enter the variance, so no trial starts.

**Still open.** The table has the harmful policy's share for 20 seeds and 5% of the rewards missing, without a cluster. The last column is after the fix of [trial-1](trial-1-rare-events-omitted.md).

| Steps with a reward | 0.6.0 | 93ea693 | f908da4 | Now |
|---|---|---|---|---|
| The last | 0.99 | 0.13 | 0.11 | 0.15 |
| The middle one | 0.99 | 0.13 | 0.21 | 0.41 |
| The first and the last | 0.99 | 0.13 | 0.24 | 0.61 |
| Three milestones | 0.99 | 0.13 | 0.49 | 0.45 |
| The last four | 0.99 | 0.13 | 1.00 | 1.00 |
| All | 0.99 | 0.13 | 0.11 | 0.11 |

**Failed attempt.** Giving such episodes no return, as 93ea693 did, passes the test below, but reopens [setpoint-2](setpoint-2-missing-reward.md): all four cases of its test fail.

**Not tried.** Imputing the median only after several consecutive episodes without a return might fix both.

**Test.** `test_harmful_policy_is_refused_with_missing_rewards_in_few_steps` in tests/known_issues/test_controller.py is expected to fail.
