# Test the bounded archive with real power loss, while it seals and prunes

## Question

On one machine, the fault campaigns kill processes and keep the page cache, so they pass even if an `fsync` is missing. They are also too short for a replica to prune.
Does a cluster keep every promise if its machines lose their unsynced writes while they seal partitions, write snapshots, delete pruned rounds and record leases?

The smallest cluster that answers this has three replica machines of 2 cores, and one of 4 cores for the repository and the clients.

## Rehearsal on one machine

`tests/faults/audit/permissions.py` reported no violation in 306,000 events, because it had checked none: its patterns required the event lengths of 0.7.0, and it did not know polls.
Its own tests built their events by hand. It now reads both, a test feeds it a recorded history, and it fails if it has checked nothing.

## The run

One run of a development build, with etcd 3.5, MinIO, `retention_days = 0` and rounds of 0.15 s. It had 150 agents online, 40 devices with stored state, 200 hostile clients and `pruning_operator` of `schedule.toml`.
There were 71 power losses in 30 minutes, 20 of them of all replicas at once. 15 times a replica returned with an empty disk, and 12 times with an old one.

I expected a pruning every three minutes. But a round that lacks rows waits, and a restart skips rounds, so the log had only 1,710 rounds after 20 minutes.
An operator's pause, whose rounds do not wait, aged it further. The run thus has two seals and **one** pruning. All replicas lost power within 1.6 s after two had pruned, and before the third had.
Six more power losses followed, with one old disk and two empty ones.

No version, acknowledgement, stop or revocation was lost or changed in 5,306,012 requests. All 17 commands of the schedule exited with 0, and `versions verify` and `repository verify` passed.

## What it found: the checkers did not know expiry

`fleetgrad check` reported 11,497 violations of `outcome_committed` and `outcome_final`, all from round 2,028 on. No earlier test had both a history and so long a log.
Sorting the independent checker's 21,903 by outcome showed only the answers of docs/history.md for an expired number: `CONFLICT` for an unused number in a gap, `STALE` for an old retry, and `UNKNOWN` for a query.
None followed an `APPLIED`. 37 went to simulated agents, which had lost their state between two runs of the fleet, and the rest to hostile clients.

| Option | Verdict |
|---|---|
| Accept these answers in any long log | It would also hide the loss of a recent decision |
| Replay the archive's ranges | The checker would share the logic that it checks |
| **Accept them only where the documented rules allow expiry** | Chosen. The log gives the earliest round, and a later read of a lower head version refutes it, so no replica's clock is needed |

With that, the hostile clients' history has no violation. The 17 simulated agents' had none either; the rest of the history was not kept.
`tests/faults/audit/checker.py` still lacks the rule, and should get it from another author.
