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

## Second fix: agents of release 0.6.0

The first fix is in the agent. With the block choice of 0.6.0's agents, the tester's run committed 45 rounds, and release 0.6.0 committed 151.
The runs below rebuild it, with links of 590 to 600 s and the small task of `experiments/fleet_cycles.py`.

**Cause.** The same loop. We had suspected a second cause, but `rotation_versions = 60` alone ends the pauses: two blocks then cover every version that a slot can have.
A steady fleet enters the loop too. After a cluster's outage of 10 minutes, it still paused most rounds 100 minutes later.

**Fix.** The learner appends a `Reconfiguration` that doubles the default rotation, before a round that pauses for too few rows. It does so if most rounds of the previous window paused,
and over 30% of the agents that had a row before that window lacked the active block. A hostile fifth cannot reach that alone. The bound and the pause rule are unchanged.
Agents read the rotation from each reply, and release 0.6.0 decodes the entry, whose `reason` is a new trailing field.

| Option, on seed 0 | Versions in 240 rounds | Verdict |
|---|---|---|
| Release 0.6.0 | 157 | Its bound lets adversaries choose their rounds |
| Before | 51 (seed 1: 49) | |
| Refuse only an agent's oldest stale submission in a round | 51 | Failed |
| Keep a submission without the active block until the agent has sent two more | 56 | Failed. The last 27 rounds all paused |
| Count a stale submission as a used slot | 139 | Unsafe: adversaries could replace those agents' rows |
| Step on the next block, which most stale submissions have | Not built | The protocol states which block each version changes |
| A rotation of 60 from the start | 142 | As a default, it would change every seeded run, and no stored job |
| **Double the rotation when needed** | 88 (seed 1: 89) | Chosen. The change comes in round 121, and 40 of the last 40 rounds commit (seed 1: 38; before: 10) |

After the outage, the fleet commits each of the last 90 of 420 rounds, instead of 15 of them.
On a live cluster with release 0.6.0's `fleetgrad fleet`, the learner made the change, and rounds 200 to 269 all committed (one run, with no live control).
The first hour of `year.toml` and of `homes.toml` is unchanged on seed 0: no round lacks rows, so the new rule is never evaluated.

**Test.** `tests/simulation/test_released_agents.py` and `tests/coordinator/test_rotation.py`.

**Cost.**

- Recovery takes 60 to 100 rounds after the change, because the submissions in transit follow the old rotation. From version 30 on, the change also moves the active block: after the outage, 64 rounds in a row paused.
  An operator avoids the loop by setting `rotation_versions=60` in advance.
- The longer rotation stays. The attack matrix was not run with it.
- A rotation other than 30 is never changed, so a shorter one can still pause such a fleet.
- Agents with the first fix did not trigger the change after the same outage (at most 26% lacked the block), and their fleet committed 85 of the next 148 rounds.
