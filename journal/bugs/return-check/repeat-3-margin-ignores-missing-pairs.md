# repeat-3: Missing rewards multiplied a trial's margin

Found by a model tester, as a regression of lease-3. A policy declined to three standard deviations below the fallback, and kept acting.

**Cause.** A trial started with the margin of four pairs, even if only one was complete.

**Fix.** In Python and C, each complete pair adds one standard deviation.

The table has the share of the next 365 episodes in which the policy acted (10 seeds; 0.10 is a permanent refusal).

| Missing rewards | 9e9070a | Before lease-3 | With lease-3 | Margin per pair |
|---|---|---|---|---|
| 0 | 1.00 | 0.42 | 0.11 | 0.11 |
| 1% | 1.00 | 0.37 | 0.26 | 0.16 |
| 3% | 0.91 | 0.10 | 0.62 | 0.31 |

The script of lease-3 still acts on 337 to 341 days, or 353 to 357 with all readings.

**Second cause.** One missing reward discarded its episode's return. With 3% of 24 rewards missing, 77% of the pairs were incomplete.

**Second fix.** `Actor` imputes a missing reward from the same step of one of the last four episodes, separately for the policy and the fallback.
Scaling the sum of the other rewards was rejected without a trial, because it loses a sparse reward.

Each cell has the share of episodes in which a harmful policy acted, and then that of a good policy whose returns and fallback's returns both jump by 10 standard deviations
every 50 episodes (40 seeds; the middle column has other seeds).

| Missing rewards | No imputation | Up to 10% of an episode (rejected) | Under half of an episode |
|---|---|---|---|
| 0 | 0.11, 0.98 | 0.11, 0.98 | 0.11, 0.98 |
| 3% | 0.28, 0.73 | 0.10, 0.96 | 0.11, 0.97 |
| 10% | 0.84, 1.00 | 0.23, 0.74 | 0.10, 0.96 |
| 30% | 1.00, 1.00 | Not run | 0.12, 0.94 |
| 40% | 1.00, 1.00 | Not run | 0.22, 0.79 |

**Test.** `test_gradual_harm_is_refused_with_one_complete_pair_per_trial` and `test_gradual_harm_is_refused_with_missing_rewards_until_its_repair` in tests/agent/test_return_check.py.

**Cost.** From 10% missing, the check used to be nearly inactive, and now also refuses some good policies, as the table shows. `Actor` keeps the rewards of ten episodes.
`fg_return_check` has one more field. It receives only returns, so C firmware must impute rewards itself.

**Review.** The refusals of the good policy came partly from stale rewards: the fallback's last episodes were from before the jump.
[field-11](field-11-stale-imputed-rewards.md) replaces this imputation, and has the current figures.

**Still open.** With half of the returns missing, a gradually harmful policy acts in about a third of the episodes. A trial then has one complete pair on average.
`Actor` reports `INVALID_REWARD` in that case. `test_gradual_harm_is_refused_with_half_of_the_returns_missing` in tests/known_issues/test_controller.py is expected to fail.
