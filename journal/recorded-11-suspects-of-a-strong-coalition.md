# recorded-11: `agents suspects` accused honest devices, and misses hostile ones

Found by the project's earlier work. Under `optimal_minority`, 14 to 17 honest devices were suspects.

The accusations had the cause, the fix and the tests of [dashboard-1](dashboard-1-victims-are-suspects.md). On the same recorded run, at most 7 honest suspects became none.

**Open.** Attackers that the simulator hardly contradicts stay below a score of 4, although most are ranked first. Three statistics of the simulator
were tried: the weighted agreement, the plain one and the skewness. In each, the devices of `subgroup_minority` lie within the range of honest ones. Their
similarity alone is no evidence, because honest groups of `year.toml` reach five deviations in it. tests/known_issues/test_dashboard_limits.py shows the miss.

The input of `test_outlier_that_fits_the_simulator_is_ranked_first_but_is_no_suspect` gained a large norm, because its suspect had a victim's
statistics. An independent check found that less strict: the original scores 3.85, under the limit of 4. It is kept as an expected failure.
