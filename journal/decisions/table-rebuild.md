# Recovering and reading a device table of 10,000,000 rows

At that size, counts and label queries took 216 to 351 s after a crash or a restore in 0.8.0. The goals are 10 s after a crash, 60 s after a restore or a rejoin, and 2 s for a command or a scrape.
[The checkpoints](table-checkpoints.md) had not been measured there. "Before" is 1d13ec07, which has them.

## The limit

A rebuild needs 10,000,000 keyed BLAKE2b blocks for the thresholds, and must read and hash 0.7 GB of entries. At an assumed 0.15 µs for a block, and the measured 0.26 µs a device for the entries, that is 4 core-seconds, or 1 s on four cores.
An opening reads and hashes the checkpoint. A count reads 150 bytes of each row, which takes 0.15 s at an assumed 10 GB/s.

## Where a rebuild's time went

Before, it took 8.5 µs a device at 1,000,000 devices, and 11 µs at 10,000,000, in the admin process. Two random B-tree lookups found each device's agent index.

| Change | Gain |
|---|---|
| One lookup for an entry's first device, and a range read that must give all of its names. Other entries take the lookups | 8.5 to 3.3 µs a device |
| Copying one keyed hash for each threshold | 1.13 to 0.59 µs |
| Hashing each distinct label set once | Not measured by itself |
| Child processes on half of the cores, which read the entries themselves | The admin process needs 0.3 to 0.4 µs a device, so a stop does not wait for the GIL |
| The key history's rebuild in children too, at a lower priority | Not measured by itself. It decoded every device beside the table |

What remains, in µs a device: reading 0.26, decoding 0.59, the range read 0.65, the thresholds 0.59, and the labels.
Not built: a native parser with BLAKE2b, at an estimated 0.8 µs, which would be a second decoder of the entries; and copying a peer's checkpoint, which does not help a restore.

## The other changes

- **Checkpoints.** Columns are read-only except through two methods, which mark the segments that they write. The table's thread only copies those, and another thread hashes and writes them. One is due after 15 s if its replay would take over 2 s.
- **Peers.** After a crash, each table sent all records to each peer again. A checkpoint now has the change numbers and the cursors. A cursor of an earlier opening continues from the lower of its own number and the checkpoint's.
- **Label searches.** They waited 0.3 s for the table's thread, and then scanned the archive, which slowed that thread further: one `rollout set --label` took 15.5 s. They now need only the enrolments and revocations, and run beside counts and commands.
- **Commands.** Period columns only rise, so a maximum replaces the writes to selected rows. The two passes for acknowledged stops run in threads. They stay, because `released_index` must be recorded before a command overwrites a period.
- **Scrapes.** Above 2,000,000 devices, the table is counted in the background every 20 s, and a scrape does not wait for a count.
- **Suspects.** Gathering the means by row, and summing columns in threads, took 2,000,000 submissions from 4.0 to 2.6 s (one run each, two busy cores, equal results).

## Without a cluster

`python -m experiments.device_table`, three alternating runs on four cores of a busy machine, whose speed varied by a factor of two. The columns and counts had the same digest in all runs.

| Seconds, 10,000,000 devices | Before | After |
|---|---|---|
| Rebuild | 201, 153, 115 | 26, 24, 20 |
| The same in CPU seconds | 214, 163, 125 | 66, 62, 48 |
| Opening a checkpoint | 3.1, 1.8, 2.0 | 0.9, 1.0, 1.1 |
| Checkpoint without a change | 0.40, 0.34, 0.36 | 0.02 |
| Checkpoint after three commands | 1.6, 0.9, 1.1, in the table's thread | 2.8, 2.8, 1.8, of which only the copy is in that thread |
| Applying a `rollout set`, nine runs | 0.30 to 0.58 | 0.23 to 0.44 |
| A count, nine runs | 0.58 to 0.92 | 0.45 to 0.96 |
| Merging 3,000,000 reports | 1.2, 0.7, 0.8 | 1.7, 1.2, 1.1 |
| Rebuild of 600,000 devices with serial numbers | 7.0, 6.1, 6.9 | 2.7, 4.3, 3.0 |
| Rebuild of 400,000 that were enrolled twice | 10.2, 6.2, 11.0 | 1.7, 1.9, 1.6 |
| Any step with 3,000 devices, on two cores | At most 0.03 | At most 0.03 |

A rebuild applies 380,000 devices a second or more, so the table can follow an enrolment of 150,000.

**Wrong guess.** Simpler tests of the gaps and labels, and larger chunks, were to shorten a count by a third. The gain is within the noise: its profile is flat, with about 300 NumPy calls for each chunk.

**The contact rings.** In 0.8.0, a rebuild read no ring, so it outlasted one at about 1,000 contacts a second for a worker. The reader detects that, and counts the devices as presumed.
The longest interval between reads is now 1.35 s, which a ring covers up to 190,000 contacts a second.

## Live

`python -m benchmarks.table_recovery`, one run. Two replicas shared four cores, with no device traffic. 3,000,000 devices had reports, except in the restore.

| Seconds | |
|---|---|
| From the start after a crash until counts | 5.0 |
| From the start without a table until counts: one replica; both, beside eight stops by label | 29; 86 |
| Four stops by label at once during that rebuild, until the last commit: from a running client; from new commands | 0.55; 2.3 |
| The same beside 12 readers | 0.57; 1.35 |
| The same after a crash | 0.10; 0.95 |
| `rollout show` directly after a `rollout set` | 2.2 to 3.1 |
| `agents suspects`, without submissions; `agents list --label`; a scrape | 0.7; 0.5; 0.15 |

An earlier run, before the changes to the searches and the scrapes' background count, was on a busier machine. It took 18 s after the crash, and 119 s without tables.

## What stands in the way

- **A rebuild needs 50 to 70 CPU seconds on such cores,** so 60 s requires two idle ones beside the key history's. Each `rollout set` in the log adds 0.3 s, and the peers' records follow afterwards.
- **A stop's command needs 0.4 to 0.9 CPU seconds to import Python's modules.** That is the difference between the client and the command above. No import takes over a seventh of it.
- **During a rebuild, a stop by label exits after 11 to 27 s,** because it scans the archive for other spellings after its commit. A device with another spelling is stopped that much later.
- **`rollout show` after a command** waits for the command's pass, for the peers' and for a count.
