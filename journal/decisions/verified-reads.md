# Verifying each read of the archive

**Problem.** SQLite has no checksums. A row that changed under a running replica was served until the next restart or
the daily verification. The worst case is an absence: with one key of `decisions` changed, the replica calls an applied
submission unknown, and its learner applies it again. A review also found that no check covered old checkpoints: with
one changed, a version that is a multiple of 16 came back with other weights, which a rollback would have committed.

## Options

| Option | Outcome |
|---|---|
| Page checksums in a VFS | Not built. Python's `sqlite3` cannot load one without a compiled extension |
| Verify more often | Not built. It shortens the exposure and never ends it, and a pass takes minutes per year of history |
| A checksum in each row | Enough for devices and the state. It says nothing about a row that is not found |
| A count and a sum of each agent's decisions | Not built. Proving an absence would scan the agent's whole history, which a hostile device could request |
| A second copy of the decided keys, as bitmaps of 64 | Chosen. One more lookup, and 1% more space |
| Compare an index with the entry to which it points, and an entry with its successor's hash | Chosen. It needs no new data |

A missing version is either damage or a number that a restore skipped. The entries between its neighbours decide that,
once per gap.

## Starting the repair

A reader that finds damage could set the archive aside itself. But a defect in a check, triggered by one request sent
to all replicas, would then discard every copy. So a reader only refuses and creates a file, and the archiver's
complete verification decides. That verification had to become a superset of the reads: it now covers the checkpoints
and, through `integrity_check` in place of `quick_check`, SQLite's indexes. `tests/storage/test_damaged_rows.py`
changes or deletes 176 rows, one at a time, and asserts both properties for every kind of read.

The checksums of a migrated archive are computed from its rows, damaged or not. The archiver therefore verifies such
an archive completely before its replica serves.

## Cost

CPU time on a week of 375 submissions per round, three alternate runs on busy cores.

| | Before | After |
|---|---|---|
| Find a device | 8-9 µs | 15-20 µs |
| Find that a submission is undecided | 9-14 µs | 12-18 µs |
| The same for 10,000 submissions | 35-37 ms | 38-42 ms |
| Read one entry | 18-21 µs | 33-40 µs |
| File size | 237.7 MB | 240.3 MB |
| Migration | | 2.2-3.1 s |

A search by label now verifies the rows that it skips, or a damaged label would hide a device from `agents revoke`.
Over a million devices without a match, it went from 1.5 s to 3.7 s.
