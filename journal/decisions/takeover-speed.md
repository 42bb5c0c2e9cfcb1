# A restore loads its devices in bulk, and still replays every round

## Problem

A takeover of 11,000,000 devices took 178 s in 0.8.0, on one of eight cores. The goal is 90 s. In a profile of 2,000,000 devices, 74% of the command was
`AgentStore`, and most of that was SQLite's inserts at random pages of two indexes. Reading and checking the objects took 10%, and the cluster's copies 5%.

**The limit** is an estimate of about 30 s. Five copies of 2.8 GB need 14 s at 1 GB/s, the repository's 0.9 GB needs 2 s to download, and about 10 µs of work for each device needs 14 s on eight cores.

## Devices

| Option | Result |
|---|---|
| Threads | Not built. Hashing a name and binding a row hold the GIL |
| Insert in bulk until the first known device | Not built. One early key rotation would send the whole fleet down the slow path |
| Child processes that call `add_devices` on a database with one seed row | 22 µs of CPU for each device on a busy machine, because each child hashed the names again and filled both indexes |
| **Children hash the names, NumPy finds each ID's first enrolment, children write small databases without indexes, and SQLite copies those and sorts the indexes** | Chosen. Later changes and revocations follow by the ordinary code |

A new archive has named unique indexes instead of constraints, because SQLite cannot drop a constraint. Both kinds have the same format, and only an empty archive is loaded in bulk.
The staged file has no write-ahead log and no sync until it is complete. It is then renamed to the first replica's, and the other copies are written at once.
The order is unchanged: everything is read, checked and loaded before the fence. A property test compares the tables with those of applying each entry, also with colliding IDs.

`experiments/takeover_time.py`, with MinIO on the same eight cores of a quiet machine and three replicas. Old and new alternated, and the three logs ran side by side.
The rename came later, and was not timed. Each run checked the head's hash, the policy and the count of devices.

| Devices; rounds × rows | 1d13ec07, seconds | New |
|---|---|---|
| 3,000,000; 100 × 3,000 | 56.7, 60.7, 65.4 | 23.2, 21.9, 19.3 |
| 100,000; 8,000 × 3,000 | 26.0, 27.0, 28.0 | 29.5, 27.3, 24.0 |
| 3,000; 20,000 × 250 | 23.2, 23.4, 25.2 | 26.0, 22.9, 22.4 |
| 11,000,000; 100 × 3,000 | Not run | 98, in one run that shared the disk with the creation of the other logs |
| 3,000; 3,000 × 250, with a sleep of 50 ms in each read, on three busy cores | 15.4, 14.5, 15.6 | 7.0, 7.3, 8.6 |

So this experiment does not show the goal, although the first row extrapolates to 71 to 85 s. The CPU time is about the same as before.
What remains is the main process: it decodes each entry twice, hashes it four times, copies 2 rows for each device, and waits for both sorts.

## An old log

Witnesses cost nothing: a takeover lists three prefixes of them, and reads none. The download used to stop during each transaction of 128 MB, and had 16 requests in flight.
It now continues, with up to 64 small objects, which is the table's last row.

**The replay itself is no faster:** 3 ms for a round of 3,000 rows, and 1.1 ms for one of 250. Without a retention, a year is therefore about 50 or 20 minutes.
In a profile of the former, the index of decisions took 63%, in five steps of similar size, and the check of the chain 9%.

| Option | Why not |
|---|---|
| Index the decisions in a child process | At most 1.6 times faster, and still linear |
| Snapshots without pruning, and a restore that starts from one | The restored replicas would lack the old versions, which [the default forbids](retention-by-choice.md) |
| The same, with replicas that fetch the old rounds afterwards | The only option that bounds the time. It needs the inverse of pruning, under running readers, and was not attempted |

While every replica must get every version, a year at full size is also five copies of 70 GB. An operator who needs a bounded takeover sets `retention_days`.

## A rejoin that seemed to slow with age

One `bench soak` had found a rejoin 2.7 times slower after 30,000 versions than after 6,000. These are seconds, on three busy cores.

| History | 6,000 versions | 30,000 |
|---|---|---|
| 1,000,000 devices and one retained day, from `experiments.archive_growth`, so etcd is new | 11.9, 11.0, 9.1 | 11.1, 8.3, 9.5 |
| `bench soak` with 20,000 devices and no readers | 12.4, 3.5, 8.8 | 7.8, 2.3, 7.5 |

The time does not grow, but has two values, 6 s apart. Once etcd has compacted its Raft log, a new member gets a snapshot. If that arrives during the member's first proposal, which publishes its attributes,
the proposal can be left without an answer, and etcd serves no client until it times out after 5 s and two election timeouts. etcd's own log showed that: `failed to publish local member` 5.9 s after `applied snapshot`.
Five rejoins of a new cluster took 2.3 to 2.8 s. After 9,600 writes of one byte, five took 3.1 to 3.8 s, and that one 8.2.

**Not fixed.** etcd 3.5 has no option for that timeout. The supervisor could restart a member that has a snapshot and does not answer, but it would then also interrupt a slow, healthy start, for a gain of 5 s.

The search found another delay, which is fixed. A peer's verification blocks the copy of its archive, and gave way only inside long statements. With 1,000,000 devices, it did not check for 2.6 CPU seconds, and now for at most 0.3.

## Other commands

- `versions verify` read the replicas one after another. It now reads them at once, and still rebuilds the weights for the first that passes. That was not timed.
- `backup create` is unchanged. Its complete verification takes 12 to 17 CPU seconds for 1,000,000 devices, on one core.
- A refused connection is still reported after about 9 s. That is the time for which a [restarting store](store-timeouts.md) is retried.
