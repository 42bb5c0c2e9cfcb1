# recorded-31: a late first version after repeated restarts (open)

**Found by.** The project's earlier work.

**How it showed.** It took 34 to 45 s against a goal of 30 s; see [the measurements](../../decisions/late-versions.md).

**Cause.** Rounds lack rows after the restart, apparently because agents on slow links cannot repeat a lost submission in time.
One full run, after the second fix of [learning-1](learning-1-chosen-slots.md), had all processes on three shared cores:

| Seconds before a round | First version | Rows of the required ones, in the last two rounds |
|---|---|---|
| 1 | 25.3 s | 162 of 177, 318 of 301 |
| 6 | 21.6 s | 8 of 129, 176 of 165 |
| 11 | **35.2 s** | 122 of 129, 266 of 237 |
| 16 | **40.2 s** | 261 of 301, 422 of 393 |
| 21 | 15.3 s | 387 of 463, 806 of 757 |
| 26 | 18.8 s | 329 of 585, 678 of 677 |

In both misses, the first round due paused, and the next one closed as early as it may, 24 s later. The first had too few rows even for random slots.
The second had too few for the surplus, which unused slots now raise. So that fix can make a miss more likely. The last two trials had larger rounds.

**Fix.** None. Committing fewer rows would break the adversary bound, and [a third copy of each submission](../../decisions/late-versions.md) costs a tenth more traffic. Neither was tried.

**Test.** `tests/known_issues/test_availability.py` runs this command with `--runxfail`. It takes half an hour, so CI omits it. The run above fails its assertion.
CI runs an expected failure for the apparent cause, in `tests/known_issues/test_paused_rounds.py`: on a 40 s link, no copy of a lost submission arrives between the restart and the next round.

## A failed attempt: an earlier hedge

`python -m experiments.restart_model SEED 1,6,11,16,21,26` reproduces the misses in virtual time, in 90 s of CPU time. It assumes that the replicas need 3 s to start.
The hedge arrives almost a round after the submission, so the guess was that an earlier one would cover more restart times with the same traffic.

| `_HEDGE_ARRIVAL_ROUNDS` | Seconds, seed 1 | Seed 2 |
|---|---|---|
| 0.55 (current) | 18, 18, **34**, **37**, **32**, 11 | 18, 20, 30, 24, 15, 15 |
| 0.15 | 12, 10, 23, **40**, 10, 10 | 16, 11, 19, **36**, 10, 10 |
| -0.05 | 25, 10, **35**, **36**, **35**, 11 | 25, 12, 18, **40**, 10, 10 |
| 0.15, without `_MAX_REPEATING_ROUND_TRIP_ROUNDS` | 11, 10, 17, **40**, 15, 13 | Not run |

0.15 lowers the mean from 23 to 17 s, but not the worst case, so nothing was changed. None of these ran live.
With -0.05 the hedge aims to arrive before the close, so the late copy of the expected failure is not the whole cause. In every miss, the open slots of a paused round had raised the required rows, except in the one of 34 s.

## A failed attempt: a shorter wait for rows

The misses end when a round's wait of 0.8 rounds does, so the guess was that pausing sooner would let the next round's rows in before 30 s.
In the same model with seed 1, the learner waited only 0.4 rounds until the first version, and the next round could close at once.

| Wait | Seconds, for a restart 1, 6, 11, 16, 21 and 26 s before a round |
|---|---|
| 0.8 rounds (current) | 25, 9, 26, 26, **45**, **50** |
| 0.4 rounds | 18, 9, **45**, 24, **43**, **40** |

It moves the misses, and removes none, so nothing was changed. For the restart 21 s before a round, that round had 133 of 171 required rows at the end of the full wait, where the last one before the outage had 231.
The missing rows fit the links: 42% of the model's agents have a delay above 30 s, so their submissions left before they could learn of the outage, and many arrived during it.
The next round's rows are due 51 s after the restart, and the version followed at 43 to 45 s with either wait. So neither closing time helps. A fix needs more copies from slow agents, or fewer required rows.
