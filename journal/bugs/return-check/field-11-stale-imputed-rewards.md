# field-11: Rewards imputed from another season made `Actor` accept a harmful policy

Found by a model tester on a live cluster, as a regression of [repeat-3](repeat-3-margin-ignores-missing-pairs.md). With 10 rewards missing on a trial's first fallback day,
a harmful policy acted on 196 of 200 days for 2 of 4 seeds. The control had 23.

**Cause.** The fallback's last four episodes were months old, because it does not run while the policy is good. Their rewards biased the trial, which then reset the reference.

**Fix.** `ReturnEstimator` uses only the last 8 episodes, of the policy and the fallback together. It shifts their rewards by the median difference of the common steps,
and takes the median of the latest three, so that an outlier is not repeated. A reward that one side lacks comes from the other, which favours neither.
If it is missing for a fourth episode, the estimate is partial, and the reference stays. The tester's script now gives 23 for all seeds.

The first two columns have the share of episodes in which a gradually harmful policy acted, and then that of a good one whose returns jump by 10 standard deviations every 50 episodes (40 seeds).
The others have the gain that a good schedule kept in 40 buildings of `year.toml` over 730 days.

| Variant | 10% missing | 40% missing | Buildings, 10% | Buildings, 40% |
|---|---|---|---|---|
| Before | 0.10, 1.00 | 0.17, 0.86 | 0.928 | 0.903 |
| Shift and median, without an age limit | 0.11, 0.99 | 0.15, 0.93 | 0.952 | 0.892 |
| Age limit, and partial from the first reward of the other side (rejected) | 0.12, 0.98 | 0.18, 0.76 | 0.891 | 0.858 |
| Age limit, and partial from the fourth episode | 0.11, 0.99 | 0.15, 0.92 | 0.956 | 0.888 |

All rows but the first include the first attempt at [setpoint-1](setpoint-1-reward-outlier.md), which was undone. The tester's script gives 23 without it too.

**Test.** `test_fallback_rewards_of_another_season_do_not_hide_a_harmful_policy` in tests/agent/test_return_check.py.

**Cost.** With half of the rewards missing, which `Actor` reports as a fault, the two shares are 0.36 and 0.76. They were 0.30 and 0.86.
