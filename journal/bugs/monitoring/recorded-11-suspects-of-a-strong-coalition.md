# recorded-11: `agents suspects` accused honest devices, and misses hostile ones

Found by the project's earlier work. Under `optimal_minority`, 14 to 17 honest devices were suspects.

The accusations had the cause, the fix and the tests of [dashboard-1](dashboard-1-victims-are-suspects.md). On the same recorded run, at most 7 honest suspects became none.

**Open.** Attackers that the simulator hardly contradicts stay below a score of 4, although most are ranked first. Three statistics of the simulator
were tried: the weighted agreement, the plain one and the skewness. In each, the devices of `subgroup_minority` lie within the range of honest ones. Their
similarity alone is no evidence, because honest groups of `year.toml` reach five deviations in it. tests/known_issues/test_dashboard_limits.py shows the miss.

The input of `test_outlier_that_fits_the_simulator_is_ranked_first_but_is_no_suspect` gained a large norm, because its suspect had a victim's
statistics. An independent check found that less strict: the original scores 3.85, under the limit of 4. It is kept as an expected failure.

**Failed attempt: evidence from the coalition as a whole.** Three further rules were scored every ten rounds of four simulated runs of
`small.toml` with 150 adversaries: `subgroup_minority` with seeds 3, 11 and 12, and `optimal_minority` with seed 4. The runs had 110 to 170
rounds. Each rule applies only while a coalition exists.

| A device is also a suspect if it has | Hostile suspects of `subgroup_minority` at the end | Most honest suspects | Of 150 imitated honest devices |
|---|---|---|---|
| (The present rule) | 1, 3, 6 | 0 | 0 |
| Three deviations in agreement and overlap | 91, 97, 85 | 16 | 150 |
| Four in both, and three in similarity | 79, 87, 72 | 2 | 150 |
| Evidence of its own, two deviations in both, and 20 nearest devices whose median opposes the simulator by one | 34, 57, 22 | 0 | 149 |

The last rule named no honest device in these runs, but one reached 3.7 of 4. It also lets attackers frame a device, because they choose their
own statistics and so become its neighbours. The last column shows that with generated statistics: the honest devices equal the coalition
except in their norm and their agreement with the simulator. No rule was kept. That case is now `imitated_by_the_attack` in tests/server/test_suspects.py.
