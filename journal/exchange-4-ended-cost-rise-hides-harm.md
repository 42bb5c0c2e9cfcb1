# exchange-4: Harm that starts soon after a large rise of the returns is not noticed (open)

Found by a model tester on a live cluster, also in release 0.6.0. Costs rose by half on days 60 to 99. A policy that was harmful from day 140 or 160 acted on 365 of 365 days, and on 40 if it was harmful from day 200.

**Cause.** The upward step of the returns enters the reference's variance. The harm is then within three standard deviations, and becomes the reference. A lasting fall of the costs by 30% has the same effect.

**Failed attempts.** Both react to eight consecutive returns that are three standard deviations above the earlier mean. One restarts the reference. The other moves the mean to those returns, and restores the earlier variance.
The table has the share of episodes in which the policy acted, for 50 seeds without a cluster.

| Costs | Harmful from day | Now | Restart | Moved mean |
|---|---|---|---|---|
| 50% higher on days 60 to 99 | 140 | 1 | 0.12 | 0.12 |
| The same | 110 | 1 | 1 | 0.12 |
| The same | 104 | 1 | 1 | 1 |
| 15% lower from day 100 | 114 | 0.12 | 0.30 | 0.12 |
| 15% lower on days 90 to 99 | 110 | 0.12 | not run | 0.21 |
| 30% lower on 11 of every 40 days | never | 1 | 1 | 0.91 |

Each makes another case worse, so neither was kept. The second gains far more than it loses here, and is the one to continue with. It needs a port to C, and a comparison on seasons, outliers and missing returns.

**Test.** `test_ended_cost_rise_hides_no_harm_in_complete_episodes` in tests/known_issues/test_controller.py is expected to fail.
