# bound-3 (0.8.0): 600 s links paused most rounds for over an hour (narrowed)

**Found by** a model tester of an [earlier release](bound-3-pauses-on-slow-links.md).

**Cause.** The learner doubled the rotation only after most submissions had lacked the active block. Current agents predict well enough to stay below that trigger for a long time, but not well enough to end the pauses.
By then the change also moves the active block, which makes every submission in transit stale.

**Fix.** While both rotations have the same active block, as in the first 30 versions, a round that lacks rows doubles the rotation if most rows of the previous step came from a version that was replaced over 30 rounds earlier.
Most rows of a step are honest, so a fifth cannot cause it. The entry type and the bound are unchanged.

`simulate` with the small task of `experiments/fleet_cycles.py`, 1,500 of 10,000 online, links of 590 to 600 s, 240 rounds, one run each on seed 0. No gradient can arrive in the first 59 rounds.

| | Versions | Honest refusals | Almost every round commits from round |
|---|---|---|---|
| Before | 57 | 45% | 229 |
| **The early change** | 104 | 8% | 161 |
| `rotation_versions = 60` from the start | 123 | 4% | 168, and two thirds from 104 |

A default of 60 was not chosen. It would halve the blocks trained per hour in every fleet, and no full-size run measured that. On `inventory.toml`, one honest hour gained 21.06 with it and 21.13 without. On `year.toml` with layers of 64, it gained 0.57 and 0.61.

**Open.** Most of rounds 60 to 160 still pause. Until round 100 that does not depend on the rotation; the likely cause is that slow devices are still joining.
A slow fleet that did not pause in its first 30 versions, or that an earlier release started, has only the late trigger.

**Test.** `test_slow_rows_double_the_rotation_before_any_lacks_the_block`.

## Second fix: four more causes at the start

A trace of each round's rows, unused slots and bound showed that the guess above was wrong: the devices had joined, and then left their slots unused.

| Cause | Fix |
|---|---|
| Unused slots made the learner cut announced windows to 2 rounds. Agents heard of that 20 rounds later, and their answer took 20 more, so more slots were unused | If most rows of the last step are over 16 rounds old, announced windows stay, and later ones are no shorter than `min_window_rounds` |
| One `PAUSED` stopped an agent's submissions for a round trip, which paused rounds 40 rounds later | A slow link stops only if a query sent after the first `PAUSED` gets another |
| A policy over 60 rounds old was not used, although paused rounds add no version. Rounds 82 to 97 had a third of their rows | While most rounds pause, a very slow link uses it for 90 rounds. Not in a sampled fleet, whose placeholders rely on the limit |
| Two gradients on the same head counted as a fleet that does not pause, so the second lacked the active block | The previous estimate stays |

A fleet that now commits early passed version 30 without a pause, and so missed the longer rotation. A new fleet therefore gets it as soon as most rows are over 27 rounds old.
The adversary bound and the pause rule are unchanged. Both new rules of the learner need most rows of a committed step, which a fifth cannot supply.

The same fleet, seed 0, one run each. The figures are the versions in rounds 59 to 203, of 145.

| Changes | Versions | Honest refusals |
|---|---|---|
| None | 68 | 10% |
| `PAUSED` and the blocks | 92 | 4% |
| The windows alone, which is what earlier firmware gets | 96 | 11% |
| Those three | 109 | 0.3% |
| And the older policy, but the rotation only after a pause | 68 | 24% |
| **All** | 129 | 5% |
| Failed: the three, and no short windows while a new cluster awaits its agents | 65 | 29% |

With all of them, 113 of the 114 rounds from round 90 on commit, against 63. Counting two `PAUSED` replies did not work, because a fetch and its copy both bring one.

**Cost.** In a long pause, a slow link submits for one more round trip. A slow fleet that shrinks gets shorter windows only after 60 rounds, and none below `min_window_rounds`.

**Open.** After an outage of 10 minutes, a third of the next 50 rounds commit, and then all. Before, the pauses lasted for about 70 rounds.
The outage loses fetches and submissions of slots up to 50 rounds later, and the bound must treat their agents as cut off. The paused rounds' rows are applied later.
An older policy on every slow link gained 3 versions. Neither ignoring the outage nor dropping the backoff on such links gained more than one, so none was kept.

**Test.** `tests/simulation/test_slow_fleet.py`, and those that name bound-3 in `tests/coordinator/test_rotation.py` and `tests/agent/test_outage.py`. The open part is in `tests/known_issues/test_paused_rounds.py`.

**It also exceeded the bound.** With 100 devices on these links and a fifth on fast ones, the unused honest slots lowered the population as in [recorded-3](recorded-3-adversary-bound-exceeded.md).
In three hours, 69 of 236 versions exceeded the bound. With the fixes, 0 of 244 did, and 1 of 346 in four hours on another seed. A model that worked on the learner found this.
