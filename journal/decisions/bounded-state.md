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

The second run's memory rose by 460 MB outside etcd, and levelled off at about 80,000 versions. The benchmark did not
show in which process.

## Memory by process

Commit `20ad52b` made versions share the blocks of their checkpoints. The next complete run, on an idle 4-core machine,
was flat: 696 MB at 10,000 versions and 718 MB at 90,000, plus 30 MB whenever a sample caught the learner at work. The
old growth was not measured again. We had blamed the admin process, which cannot be right: it evaluates only on request,
and nothing sent one. The learner is the only process that read scattered versions.

That also showed a gap in the benchmark. The gateways and admin processes were idle, so their constant memory proved
nothing. The soak now scrapes the metrics, loads the dashboard, and reads old versions and the head from one replica per
second.

| MB at 10,000 and 100,000 versions | Without readers | With readers |
|---|---|---|
| Admin | 107, 107 | 134, 183 |
| Gateway | 65, 65 | 68, 87 |
| Archiver | 105, 119 | 105, 117 |
| Learner | 260, 291 | 269, 289 |

Each of the admin process's five readers was slowly filling a cache of 256 versions and 2,048 blocks, which it almost
never hit. They are now emptied after each query. The gateway's caches are what makes fetches cheap, so they stay. They
fill with requests, not with versions: under random fetches from a week's archive they grew by 67 MB over 12,000
requests, and by 1 MB over the next 12,000.

With the admin caches emptied, the next run rose from 744 to 835 MB. The admin process still went from 132 to 157 MB and
stayed there from 80,000 versions on, so the caches explained only half of its growth. The rest probably follows the size
of the policy, whose last block is first trained at 61,440 versions; that is not confirmed. Repairing an empty disk took
21 s before reads were verified, and 33 and 45 s after, on different machines: the verification of the copy now covers
checkpoints, bitmaps and indexes.

## Attributing the rest

The guess above was half right. A thread in each process recorded glibc's `mallinfo2`, `sqlite3_memory_used`, Python's allocated blocks and
the resident set every 15 s, and ended with a full collection and `malloc_trim`. With `rotation_versions=20`, every block is trained after
10,240 versions, which reproduces a month's growth in five minutes.

| Process | What grew | Evidence |
|---|---|---|
| Admin | The page caches of five connections, each allowed 32 MB | SQLite held 3 MB at first and 13 MB at the end |
| Admin | Free memory in one malloc arena per thread, each at the peak of reading a whole policy | Free memory rose from 11 to 24 MB; live memory outside SQLite stayed at 29 MB |
| Archiver | Its page cache, which is full after about 5,000 versions | 35 MB from then on |
| Archiver, gateway, learner | 256 cached versions, each with two dictionaries of all trained blocks | 37 KB per version at 512 blocks; the archiver lost 9 MB with the fix |
| Gateway | 128 cached updates of any size, 257 to earlier heads that nothing reads, and 256 old versions that each pin their own blocks | See below |
| Learner | Nothing lasting: it keeps 105 to 120 MB of freed arrays for its next step, and a reading can catch 25 MB more | Live memory was 65 MB after every run |

A suspected leak of TLS buffers in reference cycles, which the raised collector threshold would keep, was wrong: a full collection found
under 400 objects and freed nothing measurable.

The soak hid the gateway's real bound, because it sent one fetch every three seconds. It now sends 91 per replica about every 3.5 s,
80 of them between random versions, and reports each phase's peak. The table is from an intermediate version of that load, with one
sending thread, and from one run each on a busy machine.

| MB at 2,000 and 20,000 versions | Before | Caches bounded by size | And one arena in the admin process |
|---|---|---|---|
| Admin | 134, 150 | 127, 147 | 126, 136 |
| Gateway | 75, 155 | 78, 107 | 78, 115 |
| Archiver | 88, 119 | 88, 111 | 87, 111 |

A small page cache alone gained the admin process little, since the arenas kept the peak of other allocations. In the last run, the
gateway rose from 105 to 115 MB while commits stalled and nothing emptied its page cache. Between real rounds that is the normal state, so
readers now have 8 MB in place of 32. Among 500,000 devices a lookup took 18 to 22 µs with 32 MB, and 17 to 26 µs with 8 MB.

The old gateway would have kept growing for months, which 100,000 versions do not show. On the archives of `experiments/fetch_flood.py`,
with random pairs of versions:

| Passes over all blocks | Growth before | After | CPU per fetch before | After |
|---|---|---|---|---|
| 1, three runs of 1,000 | 50 MB | 54 MB | 2.3 to 2.9 ms | 2.2 to 4.7 ms |
| 10, which is seven months; one run of 600 | 409 MB | 88 MB | 51 ms | 41 ms |

The times are from a saturated machine, and their ranges overlap; an online agent's fetch takes 1 to 2 µs in both. A first limit of
16,384 parts saved another 18 MB, but 60 concurrent downloads of a whole policy then evicted each other and took 1.7 times as long, so the
limit is 32,768. The 41 ms of a miss beyond the block caches' reach remains; the [fair queue](fetch-cost.md) bounds its effect.

The full run of `c41be5a` peaked at 795 MB up to 10,000 versions, 851 MB up to 40,000 and 860 MB overall, and served 175,812 of 176,631 fetches. The totals
are above the earlier run's because they are peaks and the caches are full. Of the 56 MB between 10,000 and 40,000 versions, 27 are the learner's and 17 the
gateway's, whose caches fill with requests. The learner's part is temporary: it was back at 280 MB during the pause.
From 40,000 to 100,000 versions the admin process gained 4 MB, the gateway 3, and the archiver and etcd 2 each.
