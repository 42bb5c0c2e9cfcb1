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
