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

## The other cases

| Case | Result |
|---|---|
| A sample of 48 | **Fixed.** Chance alone raised the bound to half of the rows. The sample size is now at least 120, unless `max_adversary_fraction` is 0. With 20,000 online, samples of 48, 120 and 240 committed 150, 240 and 240 of 240 rounds. With 80% of the honest rows delivered, 120 committed 117 of 120 |
| Delivery below 55% | The same ambiguity: the devices that get through may include all adversaries, which are up to 30% of the population |
| A key replacement | The same. In the one observation, half of the devices needed 263 s for the new key, and 9 rounds are 270 s. Not run again |
| A short absence | In the one observation, half of the usual rows arrived, and the run ended after 4 rounds. If the same devices return, `test_first_round_after_an_outage_commits` shows no later pause |

**No fix is possible for the rest.** `test_shrunken_fleet_pauses_because_a_cut_off_one_sends_the_same_requests` has one sequence of requests and two hostile sets, each at most a fifth of the fleet.
One supplies 20% of the rows and the other 60%. A rule sees only the requests, so it commits for both or for neither, and only the pause is safe for both.
