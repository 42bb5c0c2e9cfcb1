# Bounded state and fast repair

**Problem.** etcd must stay small for years, a restart must take under 10 s, and a replica with an empty disk cannot vote
until its archive is repaired. The figures are from `fleetgrad bench soak`, on a machine that other work also used.

## Trimming

The etcd leader's archiver asks every archiver for its synced index, and deletes what a majority has, less 128 entries.
Storing those indexes in etcd was the first plan. It costs a write per commit, and a stored index keeps vouching for a
disk that has been lost.

Defragmentation first trusted etcd's `db_size_in_use`. A test with a quota alarm then timed out in two runs of three. The
likely cause is that the figure changes only after later writes, which the alarm prevents. The number of untrimmed
entries now bounds it too, and the test passed three times in a row.

## Repairing an empty disk

| Method | Measured | Per version |
|---|---|---|
| Apply a peer's entries | 24 s for 3,000 versions, with startup | 4 ms in a profile, mostly scattered inserts into `decisions` |
| Copy a peer's file and verify it (chosen) | 22 s for 100,000 versions | 0.2 ms |

For a year of versions that extrapolates to over an hour against four minutes, during which three replicas tolerate no
further failure. SQLite's backup API would need a second copy on the sender. Instead, a read transaction that starts
right after a full checkpoint keeps the live file unchanged while it is streamed.

## Two full runs

| | First | Second |
|---|---|---|
| Submissions per round | 375 | 187, the new default |
| Archive growth per year | 12.9 GB | 7.7 GB |
| Memory at 10,000, 80,000 and 100,000 versions | 602, 633, 634 MB | 786, 1,241, 1,244 MB |
| etcd's database | 7.5 to 8.0 MB | 4.1 to 4.2 MB |
| Restart of one replica, and of all | 8.0 s, 16.2 s | 3.0 s, 4.0 s |

The first run missed the restart goal. Each archiver waited a second for its verification and then continued it while
the other processes started, and tests shared the cores. A large archive is now verified 30 s later. The runs differ in
load and archive size too, so this change's own gain is not isolated.

The second run's memory rose by 460 MB outside etcd, and levelled off at about 80,000 versions. The benchmark does not
show in which process. The unconfirmed explanation is the admin process, which evaluates only some versions. It rebuilds
each one from a checkpoint without sharing blocks, so its cache of 256 versions grows until all blocks have been trained.
