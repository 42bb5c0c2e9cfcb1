# The device table is in memory, with immutable checkpoints

Closes review-3 and review-7 of release 0.8.0, and the table's part of full-1 and limits-5. Models found them.

## Checkpoints

The columns were mapped files that changed in place. No checksum could describe them, and each change invalidated the checkpoint. Only the last option was built.

| Option | Why not |
|---|---|
| Checksums of the mapped files | They are wrong after any crash, and damage before a checkpoint gets a valid one |
| An idempotent replay over columns that are ahead | An enrolment overwrites the labels that earlier entries need |
| An undo log | A command changes every row, and needs a sync before it |
| Mapped scratch files, and a copy | Twice the disk and the writes, on etcd's disk |
| **Columns in memory; segments of 2^20 rows named by their SHA-256; one manifest** | Chosen. The memory can no longer be evicted |

A CRC as the name would be faster, but a collision would keep an outdated segment. A failed checkpoint no longer closes the table.
Of a table of release 0.8.0, only the records are imported. Their coverage is dropped if that release's checkpoint lacks a column, or has the zeros with which it replaced deleted ones.

## Ramps

Between two commands, a device's share follows one ramp monotonically. A command therefore stores the step at which each device moves, in two bytes.
It groups devices by the first share that they match in each list, and by the commands that select them, and calls `find_current_share` for each group and step.
With six labels of ten values and 60 shares, that is at most 60 groups instead of 1,000,000 combinations. Skipping to a ramp's last step in a rebuild would have lost each device's stop index, so the table would differ from its peers'.

## Measurements

One run each, on three shared cores. The first three rows have real enrolments, and the others synthetic rows with those six labels.

| Seconds | 0.8.0 | Now |
|---|---|---|
| 1,000,000 devices: first build | 10.4 | 10.3 |
| Restart after a checkpoint | 0.04 | 0.25 |
| Restart after a stop, with two ramps in the log | 16.0 | 0.19 |
| A ramp's step | 3.1, with 300,000 rows | 0.01 to 0.12, with 10,000,000 |
| A stop by label during a ramp | 3.0, with 300,000 rows | 2.6, with 10,000,000 |
| 10,000,000 rows: checkpoint with all segments changed; with none | | 2.5; 0.5 |
| The same in one thread, beside other load | | 6.5; 1.7 |
| Opening that table | | 1.5 |

The process had 1.7 GB. A rebuild of the 1,000,000 devices with both ramps took 10.1 s, so the ramps no longer add to it. The table applied no entry during a checkpoint, until [a later change](table-rebuild.md).
