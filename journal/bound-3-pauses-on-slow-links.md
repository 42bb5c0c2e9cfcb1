# bound-3: an honest fleet on 600 s links kept pausing

**Found by** a model tester. With 1,500 of 10,000 devices online, `simulate` committed 47 of 240 rounds and refused 40% of the submissions. The first 60 rounds always pause.
Before the second fix of [learning-1](learning-1-chosen-slots.md), it was 140 and 11%.

**Cause.** A slow agent predicts the active block of its slot, and allowed for only seven pauses unless most of its last window had paused.
After more pauses, its submission lacked the active block. Its slot was then unused, which raised the bound and caused further pauses.
With two blocks, which every submission covers, the fleet recovered.

**Fix.** The agent keeps a moving average of the paused rounds, and chooses blocks that cover as many pauses. The same run commits 123 rounds and refuses 10%.
Seed 1 commits 130 instead of 62, and 3,000 online 112 instead of 71. That is still below the 143 and 135 without unused slots in the bound.
Seed 2 commits 135 instead of 75. With 400 online, 226 of 360 rounds commit instead of 83; release 0.6.0 commits 149.

| Other option | Result |
|---|---|
| Never shorten windows | Failed. Only 3 of rounds 141 to 159 committed |
| Count a stale submission as a used slot | Not built. It is no honest row, so adversaries could exceed the bound |

**Test.** `test_slow_link_has_the_active_block_while_three_of_eight_rounds_pause` in `tests/agent/test_outage.py`. Without the fix, 19 of 61 submissions are stale.

**Cost.** After many pauses, a slow agent's submission less often has the block for a missed slot.
The fix is in the agent, so a fleet of earlier firmware whose links are all this slow still pauses most rounds.

**Open.** With the block choice of 0.6.0's agents, the same run commits 45 rounds and refuses 42%. Release 0.6.0 commits 151, including every round from 100 on, and refuses 9% (one seed each).
No further fix on the server has been tried, and no expected-failure test shows this yet.
Stale submissions are not the only cause: rounds 100 to 105 have few, yet four of them pause. The recent active count is then 105, with about 140 new rows a round, and no agent is expected.
