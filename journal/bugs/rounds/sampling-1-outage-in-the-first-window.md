# sampling-1: a sampled fleet pauses after an outage in its first window (fixed)

**Found by.** `bench scale` with 1,500,000 devices ([the run](../../decisions/generated-fleet.md)).

**How it showed.** After the fleet had returned, every round paused with about 85% of its required rows, for up to a window or longer.

**Cause.** The first trusted active count replaces the population at once. The outage had halved that count: 20,791 of 40,000 agents.
The returning agents' rows then exceeded the usual honest ones, and the outage had made all agents silent, so the bound covered that surplus.
Later windows are protected, because one low window lowers nothing. The first one has no predecessor.

**Wrong guess.** The expected failure blamed the silent count. It is as high after a later outage, which pauses no round.

**Fix.** A sampled fleet's population is also supported by the window's count extrapolated over its empty rounds. That can only keep the
population from falling, so the bound never gets lower than with the count that it had before.

Paused rounds among the 60 after the outage, with 40,000 scripted devices and windows of 48 rounds. One seed, and no round exceeded the bound:

| First silent round, and their count | 3, 25 | 14, 20 | 14, 60 | 25, 10 | 25, 25 | 25, 100 | 40, 30 | 60, 25 |
|---|---|---|---|---|---|---|---|---|
| Before | 40 | 37 | 59 | 0 | 46 | 60 | 0 | 0 |
| After | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

**Not changed.** An unsampled fleet, whose expected agents already limit the surplus. The live run was not repeated.

**Test.** `test_every_round_commits_after_an_outage_in_the_first_window` in `tests/coordinator/test_cohorts.py`. It replaces the expected failure, and requires 20 of 20 rounds instead of 18.
