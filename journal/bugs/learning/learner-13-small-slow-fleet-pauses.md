# learner-13: a slow fleet far below `min_active_agents` pauses (narrowed)

**Found by** the model tester of [the bound for slow fleets](../../decisions/fast-adversaries.md), which caused it. The fleet had 45 devices online, delays of 150 to 250 s, and `min_active_agents = 120`.

| Versions in 240 rounds, seed 8131 | Commit 8d13ed67 | The first rule | With [learner-11](learner-11-departed-devices-raise-the-population.md)'s fix |
|---|---|---|---|
| Honest | 211 | 63 | 158 |
| A fifth rotates its identities | 199 | 8 | 104 |

The first two columns are the tester's, with the `unfiltered` learner.

**Cause.** The population does not fall within 60 rounds of version 1, because the slowest devices may not have arrived. That uses up the first count, so it then only halves in an hour.

**Open.** Without that rule, the tester measured 179 under the attack. But the bound is then too low while slow devices arrive: two cases of `test_slow_agents_that_skip_windows_stay_in_the_population` fail, and such rounds let a fifth roll back a right simulator.
Untried: postpone the first count until those 60 rounds have passed.

**Test.** `test_new_slow_fleet_far_below_min_active_agents_commits_most_rounds_of_its_first_hour` is expected to fail.
