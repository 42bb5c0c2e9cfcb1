# One commit state machine

**Problem.** The server, the fault model and the simulator each had their own way from candidates to an entry. The model's copy sent one
compare-and-swap and never learned its result, so its 2,000 schedules never reached the server's retry and rebase code. None of the three
checked an entry first: an injected invalid round was committed, and every archiver then retried it for ever.

## The form

| Option | Verdict |
|---|---|
| Run the asyncio service on a virtual event loop | Not built. The model would also have to fake threads, HTTP and SQLite files |
| A class with a state field and one handler per event | Not built. Five states for what is one sequential procedure |
| A generator that yields actions (chosen) | It reads like the old coroutine, and a driver is one `match` statement |

The server resumes the generator on the step's thread, whose archive has the parent's coefficients in its cache. The model's driver loses, delays and
repeats appends, ends the learner at any action, and lets the archive advance between the refresh of the state and a lookup. That last case matters to validation:
a key can look decided because a rival's entry has just arrived. So a failed check counts as a lost race if the archive already has an entry at that index.

## An invalid entry

Leaving the election would repeat the same defect on every replica, with no round and no stated cause. Instead the round pauses as
`step_failed: invalid entry: ...`. Validation also checks the version lag and the operator's pause, which archives do not. That blocked one of the
seeded bugs before the history checker could see it, so those tests now disable validation, and one more shows that it blocks the bug.

## The automatic rollback

| Option | Verdict |
|---|---|
| One entry that is both a round and a rollback | Replicas of 0.4.0 would apply only the round, and their state would fork during an upgrade |
| The paused round records a due rollback, which any learner then appends | Needs a new field, and rules for an operator's entry in between |
| The rollback first, then the paused round (chosen) | No new format. After a failover between them every candidate is stale, so the round pauses anyway, as `too_few_agents` |

## A hanging environment

Training had not resumed 45 s after a repair. Only the leader's step had a timeout, so a standby whose preparation hung noticed it only after its own
election, and three replicas needed three timeouts of 30 s in a row. Every learner now times its preparation, and the leader commits a paused round
with the cause before it exits. In `tests/server/test_hanging_environment.py` training resumed 31 s after the repair. A shorter timeout would end slow
environments that work, so the bound is one round plus one step timeout plus a restart.
