# Keep a pause from prolonging itself

## Problem

After a takeover of the full-size fleet, 18 of 120 rounds committed, and 31 of 114 in a second run with CPU to spare. After shorter outages, rounds with the usual rows paused.
Printing each round's rows, bound and forecast in `simulate` showed four feedbacks.

| Feedback | Change | Its own gain |
|---|---|---|
| A restore makes every held submission stale. Its query was answered `PAUSED`, which stops the agent until that submission's slot, and a new submission was told the slot after it | A stale submission is `PENDING`, and takes no slot from the others | 10 minutes of outage and a restore: the first version comes 7 rounds after the cluster returns, instead of 17 |
| The window in which the fleet began to return became the reference: 369 active agents of 3,000, so all others were unexpected | A count that could not commit a version leaves the earlier agents expected | 15 minutes of outage: 6 pauses after it, instead of 10 |
| The low count shortened the windows. Slow agents did not learn their new slots in time, so the count stayed low, and windows oscillated between 2 and 9 | Windows stay after a rollback, a restore, or an outage that emptied half of a window | The windows stay at 10 or 11 rounds, instead of 5 |
| A paused round's open slots raised the next round's requirement, although its lost rows never came | The next round also tries its own slots alone | One restart trial took 32 s instead of 37 |

Together, a live takeover of 3,000 agents with a smaller network committed 60 of 69 rounds: 9 pauses, and then every round.

The second attempt gives a round after a pause two chances to exceed the bound, of 1% each. The open slots are now limited to 3.5 times the sample size, which a fleet of under 10,500 never reaches.
At that limit the rows are superseded and not kept, so that their agents stay expected: a fleet with no decided row for 480 rounds would otherwise pause for ever.

## What failed

| Attempt | Result |
|---|---|
| No shorter windows after any empty round, or a third of them | Restarts every three minutes then took 45 and 68 s, instead of 10. There the larger rounds help |
| Answer `PENDING` instead of `PAUSED` for the first 20 rounds of any shortage | 107 versions against 104 on 600 s links, which is noise. Not kept |
| Decide stale submissions at once, without their slot | Not built. A hostile fifth could add 2,400 records to every entry |

## What stays open

- **margin-4.** The outage at 60% still pauses 6 rounds, 5 of them in the first window, before any change can reach the agents. Their bound is not needless. Round 61 had 198 rows, and about 75 of its expected agents had none.
  A fleet whose honest expected agents are at their 1% quantile, with those cut off, gives the same rows with 119 hostile ones. Slots in reserve would not help, since such a fleet needs about two rounds' rows on average.
- **recorded-31.** The hedge now aims 0.15 rounds after the close, instead of 0.55. In `experiments/restart_model.py` on three seeds, 1 of 6 restarts then took over 30 s, against 3 and 0 on two of them before, and the mean fell from 23 to 18 s.
  With the agents' polls, which change the random draws, one seed had 2 of 6. Those rounds have 50% to 55% of their rows, and need 52%.
- **bound-3.** A fleet on 600 s links commits 139 of 240 rounds from its start, of which 59 must pause. After an outage of 5 minutes it still pauses most rounds for an hour.
  Its lost fetches leave no policy within the lag limit, and the resulting pauses spoil its prediction of the block. The bound plays no part.
- **recorded-7** is about etcd under CPU starvation, and is unchanged.

## Tests

No test was removed. `tests/coordinator/test_hostile_participation.py` and `test_population.py` keep every case and limit, and only call the array form of the slot draw.
`tests/coordinator/test_cohorts.py` has the attacks on sampled rounds.

## The exact rules of 0.8.0

An agent on a slow link must predict its slot's active block. Pauses make that prediction wrong, and the stale submissions cause further pauses.
So if most rounds of a window paused, and over 30% of the active agents lacked the active block, the learner changes the default `rotation_versions` from 30 to 60.
The threshold is `max_adversary_fraction` plus 10%. The change appears in `fleetgrad training audit`, and stays. Submissions in transit can become stale, which on 600 s links pauses about 60 rounds.

A paused round's slots stay open, so submissions accumulate. If they are still too few, the next round tries its own slots alone.
The rows are discarded as `SUPERSEDED` once 3.5 times the sample size of slots is open, or if half of a long pause's rows may be adversarial.
After an outage of up to ten rounds, the missed rounds close as pauses, so that every slot keeps its time. If the fleet suddenly falls to under half, most rounds pause until it returns
or you lower `min_active_agents`, because the cluster cannot tell such a fleet from its attackers.
