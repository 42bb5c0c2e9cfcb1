# margin-4: a small honest fleet pauses a quarter of its rounds

**Found by** the model tester of the fixes of learning. With 400 of 2,666 devices online, a live cluster paused 24 of 100 rounds, and release 0.6.0 paused 2.

**Cause.** The default windows are sized for the bound without the surplus. This is a cost of [learning-1](learning-1-chosen-slots.md).

**Fix.** If over a fifth of the enrolled devices is offline, the default `min_window_rounds` gives rounds of 150 rows, but is not lowered below 2.
In the first hour, honest fleets of 200, 400, 500, 750 and 1,200 online now pause 3, 0, 0, 2 and 3 of 120 rounds, all within the first 23 (one seed each, 15% online).

A weaker pause rule was rejected. Of 400 active agents in 8 rounds, the honest 320 can supply as few as 27 rows, so adversaries can be half of an ordinary round of 54.

The demo's pauses had another cause. On three cores, 7 of its 8 pauses after the first version came while slow links were still joining.
Rounds now [leave out some new agents' rows](learning-1-chosen-slots.md) instead. In one run each, 1 round paused after the first version, and 49 of 58 rounds committed instead of 46.

**Test.** `test_small_honest_fleet_rarely_pauses` in `tests/simulation/test_fleet_events.py`. Without the fix, 42 of its 120 rounds pause.

**Cost.** Devices submit up to four times as often. [Earlier runs](../../decisions/carrier-outages.md) used 101 KB an hour with windows of 2 rounds, and 44 KB with 8.
A stored job keeps its `min_window_rounds`, and so its pauses, until `fleetgrad training configure` lowers it.

**Open.** A carrier's outage pauses [2 and 4 rounds](learning-1-chosen-slots.md), against a goal of 1. In the expected failure in `tests/known_issues/test_paused_rounds.py`, an earlier outage pauses 6.

**The cause of those pauses.** One run of that test's scenario, in which 40% of 3,000 agents go offline at round 60, paused 5 rounds. All were in the first 13 rounds, about one window, and none of the next 11 paused.

| Rounds | Rows | Adversary bound |
|---|---|---|
| The paused ones: 61, 64, 68, 70 and 72 | 200, 173, 165, 152, 144 | 120, 109, 89, 89, 90 |
| 74 to 83 | 134 to 154 | 66 to 75 |

The paused rounds had at least as many rows as most later ones, so their cause is the bound, which is higher while the last window still includes the agents that left.
A shorter window comes too late for them. Only a lower surplus would avoid them, and the surplus is the defence against [chosen slots](learning-1-chosen-slots.md), so the bound was not changed.
