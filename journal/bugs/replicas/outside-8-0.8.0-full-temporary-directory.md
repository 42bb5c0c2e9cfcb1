# outside-8 (0.8.0): A full temporary directory stopped every archive

A model tester found it with 1 MB free in `TMPDIR`: an enrolment was committed, and no archive could apply it.

**Cause.** SQLite writes statement journals to the temporary directory, which no alert watches.

**Fix.** The supervisor gives its children `SQLITE_TMPDIR`, the data directory. `PRAGMA temp_store = MEMORY` would also put the copy of a `VACUUM` in memory.

**Test.** tests/cluster/test_temporary_directory.py.
