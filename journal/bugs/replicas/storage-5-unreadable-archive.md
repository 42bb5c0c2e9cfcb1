# storage-5: an unreadable sector of the archive was never repaired

**Found by.** The model tester of the `storage` area.

## The archive

With EIO in `archive.sqlite` or its `-wal`, the archiver exited at every start, because no I/O error counted as damage.
`SQLITE_IOERR_READ`, `SQLITE_IOERR_SHORT_READ` and `SQLITE_IOERR_CORRUPTFS` now do, so a
[verified copy of a peer's archive](reading-2-shared-cause-discards-archives.md) replaces the files. A read error that would have passed costs that copy too.
`tests/cluster/test_archive_repair.py::test_unreadable_sector_is_repaired` fails on 0.6.0. The tester's script now passes for all four files.
