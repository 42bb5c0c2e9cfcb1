# An archive prunes only rounds, by partitions, after reading them back; used sequence numbers become ranges

## Problem

Release 0.7.0 keeps every entry in one SQLite file, with two B-trees of decisions ordered by agent. With 1,000,000 devices and
1,400 rounds of 3,000 rows behind it, applying an entry of 44 KB wrote 52.7 MB, which is 1,190 times the entry, and took 70 ms.
The file never stopped growing, a rejoin verified all of it before serving, and a restore replayed the whole log.

## What is pruned

| Option | Result |
|---|---|
| Prune every old entry, and put tables in the snapshot | The audit, the rollout report, the job, the quarantine, the key history and the device table all read entries that are not rounds. Each would need its own table, or the repository |
| **Prune only rounds** | Those readers are unchanged and never wait for the repository. The enrolments stay twice, as entries and as rows: 0.53 of 1.9 GB at 10,000,000 devices. Each key rotation of the whole fleet adds that much again |

`admin_entries` has the type and the hash of each kept entry. Reading by type removed the scans of every enrolment at a gateway's and a supervisor's start.

Pruning is local to a replica, and no entry of the log. An entry would compete with rounds for its index, would make backups prune too,
and would let one replica's read-back delete the others' copies. Partition boundaries are a function of the log, so the replicas still share their snapshots.

Some old data is read on the path of a round, which must not wait for the repository. A snapshot therefore pins the versions that the optimizer
state names, the anchors of `defence.displacements` (up to 4,096 versions old), the stable policy, and `Forecast.reference_rounds`.
I first left the reference rounds to the repository. But a fleet can stay below its usual size for months, and would then stop training whenever the repository failed.

## The index of decisions

The budget was 5 times the entry. SQLite writes everything twice, so the entry and the small tables take about 2.5, which leaves 16 bytes for each decision.

| Option | Estimate, or measurement |
|---|---|
| B-trees | Measured: 1,190 times the entry |
| A merge tree of three levels | About 60 bytes for each decision, and merges of 12,000,000 keys in an entry's transaction |
| For each decision, a pointer to the device's previous one | 4 bytes, but a hostile query of an old number walks up to 3,600 manifests |
| **One level: the open partition in memory, and each sealed one written once** | Measured: 3.1 to 3.5 times the entry in all, with pruning. The median apply takes 2 to 5 ms |

Its costs, at 10,000,000 devices: sealing takes 0.9 s once in 1,024 rounds; a process's first lookup takes 1.2 s, and up to 2.2 s on a busy core;
and each process that looks up keys holds up to 90 MB. An array of each device's highest number lets a new submission skip every read.
Searches of sealed partitions wait in the gateway's fair queue, and stop after 128 partitions.

## At most once

An identical retry is stale long before it is pruned. The risk is a new payload under an old number, from a device that lost its state.

| Option | Result |
|---|---|
| The highest number of each device | One submission with a leaked key and number 2^32 - 1 locks the device out |
| Exact ranges | Each restart skips 16 numbers, so they grow with age |
| Close the gaps when a replica prunes | Replicas prune at different times. One could answer `CONFLICT` for a submission that the leader then applies, and the device would send it again under a new number |
| **At most 64 ranges, extended as a function of the log** | Bounded, and the same on all replicas. It opens sequence-1 |

The ranges take a partition's keys over the second half of the next one, a few pages a round. Doing it at the seal would have taken about 4 s, on all replicas at once.
`CONFLICT` says that the bytes were not applied, so it is given only if the base version is not stale, and the decisions of such versions are never pruned.
No existing code says "unknown, but never again", and released firmware must understand the answer. So an expired retry gets `STALE`.

## Snapshots in the repository

A copy of the file each week would take 1.8 TB in five years, since nothing is ever deleted. A snapshot is therefore logical, in parts that are named by their content.
At 10,000,000 devices the first wrote 532 MB in 43 s, and each later one 4.4 MB in 3.7 s. The ranges in it will grow to about 15 MB once every device has submitted.
They are those of the writer's head, so a restore replays the later rounds without checking or extending them up to that index.
It forgets that index after the download: the writer may have had entries that are lost, and new rounds at those indexes must be added to the ranges.

A new repository starts with a skip to the snapshot, and gets the older partitions afterwards. Uploading from index 1 would leave hours in which
the old repository is closed and the new one incomplete, and would be impossible if the old one were lost, after which all leases end.

## Rejoin

It still copies a peer's file, which is now bounded. A large copy gets only the check of the recent rows before it serves, since each read verifies its rows,
and the complete one 30 s later. That check holds a read transaction for minutes, which blocks a peer's copy, so it now gives way to one.

## Measurements

One run each, on three cores of a virtual machine with a load average of 60 to 90 from other work. All three replicas shared those cores and one disk.

| `experiments.archive_growth` and `experiments.large_restore`: 10,000,000 devices, 3,000 rows, 0.7 days retained | Measured | With 30 days (extrapolated) |
|---|---|---|
| Archive after 3,072 and 6,144 rounds | 2.041 and 2.043 GB | 7 GB, at 55 KB a round |
| Restore until every replica serves | 270 s | 10 minutes, at 3.3 ms a round |
| Rejoin from an empty disk | 14 and 17 s | 1 minute, by size |
| Restart | 5.2, 5.9 and 9.2 s, which misses 5 s | The same |

docs/history.md has `bench soak` at 3,000 and 30,000 versions: the archive grew by 6%, the rejoin not at all, and the memory from 0.92 to 1.16 GB.
Most processes levelled off, but the archiver still gained about 2 MB with each snapshot. One cause is that a closed archive kept its cached policies until the
next full garbage collection. `close` now frees them, but that was only 0.1 MB in a young log. The soak was not repeated.
One process that applied, uploaded and pruned 40,960 rounds of 20 rows, with a page cache of 1 MB, levelled off at 140 MB. So those steps do not leak.
The archiver's page cache of 32 MB may explain most of the rest; I did not confirm that.

A restore of 300,000 devices and 6,000 rounds of 3,000 rows took 27 CPU seconds. A restore no longer verifies a large archive a second time, and has a page cache of 1 GB
and transactions of 128 MB. With a commit for each 5,000 devices, 5,700,000 took 8 minutes, because each commit wrote 42 MB of index pages. I did not time those three changes separately.

The migration of a 320 MB archive that release 0.7.0 wrote, with 4,260,000 decisions, took 3.8 s and 9 MB of write-ahead log.

## Ported tests

| Old | New |
|---|---|
| `test_damaged_rows`, tables `decisions` and `decision_bitmaps` | The same test on the six new tables; `test_pruning.py` for the snapshot and the pinned rounds |
| `test_archive_checks`, four changes of `decisions` | Changes of recent entries and `rounds`, and of `decision_pages`, `sequence_ranges`, `partitions` and `admin_entries`, also with a valid checksum |
| `test_sums_of_an_intact_archive_do_not_overflow` | Removed with SQLite's `sum`. The new checksum wraps at 2^64 in every test |
| `test_archive_repair`, an extra row in `decisions` | An extra row in `versions` |
| `test_running_damage`, and the faults `disk/corrupt_archive_rows` and `disk/corrupt_running_archive` | They damage the entries, which are now the only stored copy of recent decisions |
| `test_seeded_bugs.apply_twice` | It disables the new duplicate check instead of the primary key |
| `test_lease_that_release_0_7_0_granted_between_two_runs_is_counted` | The replica returns to 0.7.0 without its archive, which that release cannot open. Its device files stay |

A later soak of 100,000 versions had 1.07, 1.14, 1.17 and 1.20 GB after 10,000, 20,000, 50,000 and 100,000. The archiver's own memory stayed between 147 and 162 MB from version 30,000 on, so its rise was a cache that fills.
[The campaign with real power loss](power-loss-with-pruning.md) has its own entry.

Not done: a run with 30 days of rounds at 10,000,000 devices.

## Measurements for 0.8.0

The log is cut into **partitions** of 1,024 rounds, or about 4 million decisions. A replica prunes a partition only after it has read every entry back from the repository,
compared it with its own, and read back a snapshot that covers it. If that fails, it logs `cannot prune the archive` and keeps everything.

A replica with an empty disk, or one that ends before its peers' snapshots, copies a peer's archive. A restore starts from the repository's latest intact snapshot.
A new backup and a new repository start at the replicas' snapshot. The replicas then copy the older rounds into the new repository, unless the server key has changed, as in a test cluster.

`fleetgrad bench soak --enrolled N --round-size N --retention-days N` reports `replica_disk_bytes` and `rejoin_seconds`.
These are single runs, in which three replicas shared three cores of a busy virtual machine. The soak had `--retention-days 0.5 --paused-round-count 0`.

| Soak: devices, rows, `--version-count` | Archive | Whole disk | Memory | Restart | Rejoin |
|---|---|---|---|---|---|
| 100,000; 250; 100,000, at version 10,000 | 35 MB | 215 MB | 1.07 GB | | |
| The same at 20,000, with one more of etcd's 64 MB files | 36 MB | 280 MB | 1.14 GB | | |
| The same at the end | 37 MB | 281 MB | 1.20 GB | 6.1 s | 6.3 s |
| 1,000,000; 3,000; 3,000 | 318 MB | 711 MB | 1.8 GB | 3.6 s | 3.8 s |

| 10,000,000 devices and 3,000 rows (`experiments.archive_growth`, `experiments.large_restore`) | 0.7 days retained | 30 days, extrapolated |
|---|---|---|
| Archive | 2.0 GB | 7 GB |
| Bytes that the archive writes for a round | 3.5 times the entry | The same |
| Restart | 5.2 to 9.2 s | The same |
| Rejoin from an empty disk | 14 to 17 s | 1 minute |
| Restore until every replica serves | 4.5 minutes | 10 minutes |

By extrapolation, the repository of that fleet has 0.35 TB after five years. With 250 rows, it grows by 9 GB a year, and so does an archive that is not pruned.
