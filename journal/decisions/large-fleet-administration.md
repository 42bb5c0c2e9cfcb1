# Enrolment streams through a spool, and operators' queries read columns instead of rows

## The problem

The goal at 10,000,000 enrolled devices is 2 s for every command with a bounded answer, and 100,000 enrolments a second
with a bounded client. Release 0.7.0 enrolled 8,800 a second with 1.1 GB of client memory per million, and could not read a
file over 512 MiB, which is 6,000,000 devices. Timing each command (`benchmarks/administration.py`) and reading the code found these causes:

| Cause | Where it showed |
|---|---|
| The index of used keys was sorted again for every entry, and rebuilt from the log at each process's first enrolment | 6,800 enrolments a second at 10,000,000, and 34 s for the first one after a restart |
| `agents list` with a filter verified every row that it skipped | 3.5 s at 1,000,000, and a timeout at 10,000,000 |
| The label census read and verified every row. The event list decoded every enrolment | A first scrape of 7.6 s at 1,000,000, and 50 s at 10,000,000 |
| A revocation compared `hex(public_key)` of every row | A scan of the table for each request |
| A round that waits for rows is overdue, and writes yielded to it for 3 s of every 6 | Up to half of an enrolment's time in a cluster without devices |
| `agents suspects` fitted its model to 1,700,000 devices in row-major arrays | 4.3 s |

All figures are single runs on a machine with a load average near 100, where a core does about half of its idle work.

## Enrolment

The client reads the file in parts of 100,000 lines, checks whole columns at once, and writes the devices to 512 buckets of a
temporary file, by agent ID. A repeated name falls into one bucket, and so does a repeated key in a second file of hashes, so
both checks stay exact. The rules for one device still exist once: the column check only decides whether to call them, and a
test compares the two. Reading the buckets in order gives the agent ID order that the archive's two B-trees need.

The index of keys is now log-structured: sorted runs of (hash, agent ID), which merge at a ratio of four and are saved with
checksums. A background task follows the log. Revocations use it too.

| Option for that index | Why not |
|---|---|
| An SQLite index on `public_key` | Keys arrive in random order, so each entry would rewrite a page for nearly every device. It would also lack the replaced keys |
| A column of the device table | A scan for each batch is quadratic, and a revocation must work while that table is unavailable |

CPU time for each device, in one process, after these changes and before the cache of agent IDs:

| Stage | µs |
|---|---|
| Client: CSV, checks, spool, one pass over it | 2.7, 2.6, 1.0, 1.0 |
| Admin process: decoding, plan, key index, device table | 1.4, 5.5, 3.1, 6.9 |
| Archiver | 7.6 |

**The goal is missed.** With the client and two replicas sharing two cores, 10,000,000 devices took 851 s, and the client peaked at 209 MB.
With three replicas on ten cores, `bench scale` enrolled 20,000 a second, against 6,800 before. The lookups and the dry run were serial in
both runs, about 10 µs a device. They now overlap with the reading and are spread over the replicas.

The goal allows 10 µs a device in all. The commit alone needs about 15, because an entry's plan waits for the archive to apply the
previous entry. Planning ahead would not help much: the plan, the key index and the device table share one interpreter lock, and add up to 13.
The rest of the way needs a columnar entry that carries the agent IDs, and devices outside SQLite. That changes the log's format and the
archive's verification for a command that a fleet runs once, so it was not built.

## Queries

| At 10,000,000, with three labels | Before | Now | Change |
|---|---|---|---|
| A label without a match | A timeout | 0.05 s | The table's columns select the page, and only its rows are read and verified |
| Applying a share for a label | 1.1 to 1.3 s | 0.5 to 0.7 CPU s | Label combinations are numbered in mixed radix. `np.unique` and a second hash lookup took half of the time |
| The same, on two cores | | 0.3 to 0.4 s | Chunks run on up to four threads |
| The summary of `rollout show` | 1.4 s | 0.7 to 1.0 s | The same threads. Its CPU time is unchanged |
| Outcomes by label of 200,000 rows | 4 s, extrapolated from 60,000 | 0.11 s | Labels come from the table's columns |
| `agents suspects`, 2,000,000 submissions | 4.3 to 4.8 s | 2.0 s | Column-major arrays, residuals only of devices with several rows, and a bulk fitted to at most 200,000 devices. These were not timed separately |

`python -m experiments.device_queries` measures these, without the command's own start of 0.4 to 0.8 s.

A prototype estimated the labels' device counts from a sample of the archive. It was dropped, because the dashboard shows them as counts.
A sample now only chooses which 100 labels are reported, and the table counts those exactly. A fleet of up to 50,000 still uses the archive,
so its metrics do not depend on the table. Every device is still scored by `agents suspects`, and a smaller fleet's scores are unchanged.

`rollout set` still omits the counts above 1,000,000 devices: applying the share and counting take over 1 s, which would leave no margin.

## On a live cluster

The client and two replicas shared two cores, and the third replica was stopped.

| At 10,000,000 | After the enrolment, without rounds, before the threads | With 660 rounds, just after the table's rebuild |
|---|---|---|
| `agents list` with any filter | 0.7 to 1.0 s | 0.7 to 1.9 s |
| `agents show`, `outcomes` | 1.1, 1.3 s | 4.3, 2.6 s |
| Revoke, quarantine, release, rotate a key | 0.9 to 1.0 s | 1.0 to 3.8 s |
| `rollout set` | 0.9 to 2.4 s | 1.0 to 3.8 s |
| `rollout show` after it | 3.0, 5.1 s | 5.5, 8.0 s |
| `agents suspects` | 1.0 s | 8.6 s |
| A scrape; the dashboard | 1.9, 1.6; 1.0, 0.1 s | 1.9, 1.8; 2.0, 0.4 s |

The second run says little about the threads. Both archivers were verifying, both gateways were deriving keys, and both learners kept
restarting on the synthetic archive's empty job. A repetition after a restart, under the same load, gave 10 s for `agents suspects`, 7.1 and 8.4 s
for `rollout show`, 1.0 to 2.0 s for `rollout set`, and 1.8 and 3.0 s for a scrape. That the load explains all of this is a guess.
No run on replicas with their own eight cores was made.

It did show that `versions show` spent 2.5 s of the client's CPU time on laying out 3,000 rows with Rich. A table of over 300 rows is now padded text, and the command took 0.9 s.

## A mistake

The dry run's threads deadlocked the in-process test cluster, whose one SQLite connection calls back into Python for checksums.
It passed several times with two threads, and hung with three. That cluster now serializes its requests. A replica has a connection for each thread.
