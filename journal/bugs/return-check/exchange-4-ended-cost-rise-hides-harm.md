# exchange-4: Harm that starts soon after a large rise of the returns is not noticed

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

**Third attempt.** The reference stays as it is, and a second one with the moved mean only starts trials. Such a trial keeps the first reference, the fallback must win it by three of the second reference's
standard deviations, and the next one waits 128 episodes. Without that wait, a harmful policy's share rose from 0.15 to 0.50 with periodic costs, at a margin of one or three.

The second and third attempts ran on 1,080 combinations of 12 cost curves (steps, periods, seasons, weather), 18 policies (good, gaining on events, harmful suddenly, gradually or weekly)
and 5 kinds of input (complete, 10% or 50% of the returns missing, partial episodes, one outlier). Each had 500 episodes and 60 seeds that were not used for tuning.
A combination counts as better or worse if its share changes by over 0.03 and 2.5 standard errors.

| | Now | Moved mean | Second reference |
|---|---|---|---|
| Mean share of harmful policies | 0.269 | 0.214 | 0.238 |
| Mean share of good policies | 0.990 | 0.977 | 0.988 |
| Combinations that are better, and worse | | 85, 35 | 61, 1 |

Selected combinations then ran on 1,000 further seeds. Parentheses give the devices that decided wrongly in most episodes. Periodic costs are 30% lower on 11 of every 40 days.

| Costs | Policy | Now | Moved mean | Second reference |
|---|---|---|---|---|
| 50% higher on days 60 to 99 | Harmful from day 140 | 1 (1,000) | 0.11 (0) | 0.12 (10) |
| The same | Declining from day 100 to 160 | 1 (1,000) | 0.18 (0) | 1 (1,000) |
| 30% lower from day 100 | Harmful from day 140 | 1 (998) | 0.11 (0) | 0.39 (316) |
| 30% lower on days 60 to 119 | Harmful on 3 days a week, 10% of the returns missing | 0.29 (137) | 0.42 (345) | 0.30 (144) |
| Periodic | Harmful from day 64 | 0.11 (4) | 0.11 (6) | 0.17 (92) |
| Periodic | Slightly better, partial episodes | 1 (0) | 0.29 (935) | 0.99 (0) |
| 15% lower on days 90 to 99 | The same | 1 (0) | 0.42 (832) | 0.99 (0) |
| Periodic | Better only through a monthly event | 1 (0) | 0.95 (66) | 0.95 (66) |
| Seasons | Slightly better | 0.98 (0) | 0.98 (0) | 0.98 (0) |

Every attempt makes a case of plain use worse, so none was kept or ported to C. Harm after a rise has the same returns as the end of a cheap period, so only a trial can tell them apart.
Each added trial has the known faults of trials: four pairs miss rare gains ([trial-1](trial-1-rare-events-omitted.md)), and partial episodes repeat it ([actor-2](actor-2-endless-trials.md)).

**Test.** `test_ended_cost_rise_hides_no_harm_in_complete_episodes` in tests/known_issues/test_controller.py is expected to fail.

**0.8.0** closes this bug: see [randomized-return-check](../../decisions/randomized-return-check.md).
