# trial-1: A policy that gained on rare event days was refused for most of a year

Found by a model tester on a live cluster, as a regression of [setpoint-1](setpoint-1-reward-outlier.md) in Python and C. With events on 5% of the days, a good policy acted on 0.30 to 0.38 of the days. Release 0.6.0 had 1.00.

**Cause.** The reference omitted real events from its variance as outliers. A small seasonal drop then started a trial, whose four pairs mostly had no event.

**Fix.** `ReturnCheck` and `fg_return_check` are those of 93ea693 again, except that a magnitude above 1e150 counts as missing.
The five cases of the tester's script now have the shares of 0.6.0, in Python and C.

**Failed attempt.** Omitting only returns of 1,000 times the usual magnitude still omits the events if the quiet days are near zero. The table has the good policy's share for 20 seeds, without a cluster.

| Quiet days, and events on 5% | 93ea693 | f908da4 | Only 1,000 times | Now |
|---|---|---|---|---|
| -0.02, and a gain of 8 | 0.96 | 0.37 | 0.96 | 0.96 |
| 0 ± 0.001, and a gain of 8 | 0.96 | 0.25 | 0.45 | 0.96 |
| 0 ± 0.001, and a cost of 10, of which the policy saves 6 | 0.88 | 0.37 | 0.37 | 0.88 |

**Test.** `test_policy_that_gains_on_rare_events_keeps_acting_after_a_small_seasonal_drop` and `test_policy_that_gains_on_a_monthly_event_keeps_acting_through_the_seasons` in tests/agent/test_return_check.py.

**Cost.** setpoint-1 is open again. Errors of imputation also enter the variance again, which widens [trial-2](trial-2-median-imputed-for-few-rewards.md).

**Changed tests.** A model tester's review found that this fix gave three tests an easier workload:

| Test | Change | The earlier workload |
|---|---|---|
| `test_fallback_rewards_of_another_season_do_not_hide_a_harmful_policy` | 400 good episodes instead of 40 | All six cases are expected failures of setpoint-1 |
| `test_harmful_policy_is_refused_with_missing_sparse_rewards` | 5% missing instead of 10% | Both cases are in the test of trial-2 |
| `test_decisions_are_those_of_the_python_agent` | Huge returns only in the last 1,000 of 8,500 episodes | It fails only the assertion that a refusal occurs, which is setpoint-1 |
