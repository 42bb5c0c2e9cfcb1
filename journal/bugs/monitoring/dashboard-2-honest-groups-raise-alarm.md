# dashboard-2: An honest fleet raised the attack alarm

Found by the model tester of the `dashboard` area. An honest `year.toml` had a mean `coalition_fraction` of 0.12, and the alert starts at
0.05.

**Cause.** Honest devices also form tight groups, presumably because they share one day's weather. Such a group loses weight, and all lost
weight was reported as a coalition.

**Fix.** `coalition_fraction` counts a group only if the three nearest simulator members reach at most 0.27 of its mean score. The weights
and the step are unchanged.

Recorded rounds were replayed with ratios of 0.25 and 0.3. The mean fell from 0.14 to between 0.009 and 0.030 on two honest seeds of
`year.toml`, and from 0.05 to 0 on `homes.toml`. `alie` kept 0.156, and `optimal_minority` kept over 90% of its 0.18 to 0.21. The gap, the
support and the simulator's share did not separate honest groups from hostile ones. The projection on the group's mean did so less well.

**Test.** tests/learning/test_coalition_fraction.py

**Cost.** A coalition that resembles simulated buildings is reported less. With the two ratios, `subgroup_minority` raised the alarm in 34% to 65% of three live
runs' versions instead of over 90%, and in none of a simulated run's instead of 28%. With 0.3, one honest seed of `year.toml` still passed 0.05 briefly, so the margin is small.

**Rerun.** A live honest start at `time_scale=12` reported 0 in all 22 steps. The old figure was above the alarm's limit in 86% of them.
