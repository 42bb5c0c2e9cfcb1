# core-1 (0.8.0): After read errors on every disk, intact archives stay damaged

Found by a model tester. After 20 s of EIO on all three archives, no replica served and no stop committed, until the archivers were killed by hand.

**Cause.** A read error counts as damage, and only a peer's copy ended that state. A damaged archive's service also never started again after a second error.

**Fix.** While no peer delivers a copy, the archiver verifies its own file again, and restarts once it passes. The error's code cannot decide this: SQLite reports some read errors as corruption.
An archive that is outdated, read-only or rejects an entry would pass, so it still waits for a copy (`BlockedArchiveError`). The service of a damaged archive restarts.

**Cost.** A damaged archive without an intact peer spends up to a tenth of the time on verifications.

**Test.** `test_archiver_restarts_with_its_own_file_once_it_is_readable` in tests/server/test_archiver_repair.py.
