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

**Further failed attempts.** Each was compared with the current estimator without a cluster, on combinations of reward shape, episode lengths, gaps and ten good or harmful policies.
A **peak** is a reward far above its episode's usual magnitude. A combination is better or worse if the policy's share changed by over 0.03 and 2.5 standard errors, with 12 seeds (16 others in the last row).

| Attempt | Combinations | Better | Worse | An example of worse |
|---|---|---|---|---|
| 1. The median only after three episodes without a return | 1,300 | 18 | 109 | Harm from episode 12, dense rewards, 10% missing: 0.10 to 0.92 |
| 2. No return if a peak may be missing, or in the first three episodes | 1,300 | 48 | 48 | Harm from episode 12, terminal reward, 10% missing: 0.10 to 0.62 |
| 3. As 2, but the peak comes from episodes of any length, aligned at the start, the end or proportionally | 1,300 | 49 | 28 | Harm, and the last of four rewards always missing: 0.11 to 0.95 |
| 4. The first 8 episodes are imputed again from each other before they enter the reference | 1,300 | 20 | 3 | Good, first and last reward, 25% missing: 0.93 to 0.81 |
| 5. As 4, and no return if one of a constant number of peaks is missing | 1,500 | 106 | 54 | Harm on three days a week, last four rewards, 10% missing: 0.12 to 0.47 |
| 6. As 4, and a constant number of aligned peaks is imputed by their order, if at most a sixth of the rewards are missing | 3,600 | 293 | 15 | Below |

Attempt 6 passes the test below and that of setpoint-2. Over all combinations, the harmful policies' share fell from 0.39 to 0.32, and the good ones' stayed 0.97.
With rewards in the last four steps and 10% missing, it fell from 0.32 to 0.15, which is the share with dense rewards.
It was rejected because 20 of its 50 worst combinations were worse again with 120 new seeds:

| Policy | Rewards | Missing | Now | Attempt 6 |
|---|---|---|---|---|
| Good, and all returns jump every 50 episodes | The first and the last | 25% | 0.98 | 0.80 |
| The same | Four, of which one depends on the policy | 15% | 0.99 | 0.91 |
| Harmful from episode 12 | Dense and noisy | 10% | 0.17 | 0.27 |
| Harmful on three days a week | Three of unequal size and sign | 10% | 0.22 | 0.31 |

The first episodes are a second cause: they have no history to impute from, and their errors stay in the variance. Omitting them delays the check, so it misses early harm.
Removing the errors activates a check that was blind, and its trials then have few complete pairs, which probably explains the refusals of good policies.

**Test.** `test_harmful_policy_is_refused_with_missing_rewards_in_few_steps` in tests/known_issues/test_controller.py is expected to fail.
