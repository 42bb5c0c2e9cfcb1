# outlier-1: A policy that harmed on three days a week was not refused

Found by a model tester on a live cluster, as a regression of [setpoint-1](setpoint-1-reward-outlier.md) in Python and C. The policy acted on 0.66 of the days instead of 0.12.

**Cause.** Three bad days start a trial, so it always had the same phase, with one bad day among its pairs. That day counted as an outlier, and the trial changed nothing.

**Fix.** The sum of all pairs decides a trial again, and equal returns no longer end a refusal. [trial-1](trial-1-rare-events-omitted.md) then undid the omission of outliers altogether, so the check again has the rule of 93ea693.

The table has the share of episodes in which the policy acted, for `Actor` with a stubbed network and 20 seeds (100 for setpoint-1, 80 for the last row). A permanent refusal has about 0.11.

| Harmful policy | 0.6.0 | 93ea693 | 4873426 | f908da4 |
|---|---|---|---|---|
| Harm on 3 days a week | 0.12 | 0.12 | 0.66 | 0.12 |
| Harm on a random 40% of days | 0.43 | 0.33 | 0.31 | 0.29 |
| Harm on a random 15% | 0.90 | 0.86 | 0.94 | 0.87 |
| Harm on a random 25% (0.58 for both 93ea693 and f908da4 with 80 seeds) | 0.73 | 0.53 | 0.66 | 0.57 |
| Returns of 0 or 1 | 0.71 | 0.44 | 0.58 | 0.44 |
| outlier-3, 10% missing | 0.99 | 0.21 | 0.95 | 0.13 |
| outlier-3, 5% missing | 0.99 | 0.12 | 0.33 | 0.11 |
| setpoint-1, one error of 5 | 0.35 | 0.22 | 0.13 | 0.13 |
| setpoint-1, one error of 1e6 | 0.46 | 0.45 | 0.13 | 0.13 |
| Errors of 1e6 in 0.5% of the steps | 1.00 | 1.00 | 0.19 | 0.34 |
| setpoint-2 | 1.00 | 1.00 | 0.11 | 0.11 |
| repeat-3, 10% missing | 1.00 | 0.10 | 0.10 | 0.10 |
| repeat-3, 40% missing | 1.00 | 0.20 | 0.15 | 0.15 |

| Good policy | 0.6.0 | 93ea693 | 4873426 | f908da4 |
|---|---|---|---|---|
| outlier-2, weekly gain | 0.99 | 0.99 | 0.15 | 0.99 |
| outlier-2, random 1 day of 7 | 0.86 | 0.85 | 0.27 | 0.85 |
| outlier-2, random 1 day of 4 | 0.93 | 0.92 | 0.50 | 0.92 |
| Sparse reward, 10% missing, where 0.6.0 has no check | 0.99 | 0.81 | 0.98 | 0.88 |
| The fallback has a rare cost, and a small seasonal drop starts the trial | Not run | 0.88 | Not run | 0.81 |

The script of [field-11](field-11-stale-imputed-rewards.md) still gives 23 days for every seed. 93ea693 has 196 for two of four.

**Test.** `test_policy_that_harms_on_three_days_a_week_is_refused` and `test_trial_with_equal_returns_does_not_end_a_refusal` in tests/agent/test_return_check.py.

**Cost.** One wrong reward can decide a trial again.
