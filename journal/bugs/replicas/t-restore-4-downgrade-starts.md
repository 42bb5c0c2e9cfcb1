# t-restore-4: Release 0.8.0 starts on data of log format 3

Found by a model tester before the release of 0.9.0, in 3 of 3 runs. The downgraded replica served and committed, and called its archive damaged.

**Cause.** Both releases had archive format 4, which is all that a replica checks before it starts.

**Fix.** The transaction that first stores a state with log format 3 sets archive format 5. Until then the format stays 4, so a replica with 0.8.0 can still copy a peer's file. The archiver's status and file server use the file's format.

**Test.** tests/storage/test_archive.py::test_archive_has_format_5_exactly_from_log_format_3

**Cost.** One header read for each transaction. A replica with an empty disk has no archive to check.
