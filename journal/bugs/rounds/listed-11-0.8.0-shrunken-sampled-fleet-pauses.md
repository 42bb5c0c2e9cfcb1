# listed-11 (0.8.0): a sampled fleet that falls to a third pauses for an hour (open)

**Found by** a model tester: after a fall from 36,000 to 12,000 online, 149 rounds paused.

**Measured.** `tests/coordinator/sampled_fleet.py` with the settings of `test_cohorts.py`, `min_active_agents=12000`, and the same fall at once, in two fleets:

| Who stays online | Paused rounds | Later rounds over the bound, of 84 |
|---|---|---|
| A third of the honest devices and a third of the adversaries | The first 116 | 0 |
| All 7,200 adversaries and 4,800 honest devices | The first 116 | 84 |

**Cause.** The pause is the defence against the second fleet, and the coordinator sees the same counts in both. It ends when the population, which halves in an hour, has fallen to about 19,000.
Any rule that resumes the first fleet sooner gives the second fleet's adversaries 60% of the rows that much sooner. The second row is also recorded-3: after that hour, the bound is exceeded.

**Not fixed.** `test_cutting_honest_agents_off_gives_the_adversaries_no_majority` requires the pause. By the code, an operator who knows that the fleet has shrunk ends it by lowering `min_active_agents`; that was not run.
The other cases of listed-11 (a short absence, a key replacement, low delivery, tiny samples) were not examined.

**Test.** `test_sampled_fleet_that_falls_to_a_third_commits_most_rounds` is expected to fail: none of the first 24 rounds commits.
