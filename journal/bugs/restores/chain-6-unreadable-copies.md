# chain-6: A restore took unreadable copies of receipts for absent ones

Found by a model tester. The directory that took the backup had moved, and the user's state directory was unreadable or had a damaged copy.
The restore exited with 0 and undid a revocation.

**Cause.** `glob` hides errors, and the search for later receipts dropped the failures of its reads.

**Fix.** A copy that cannot be read fails the restore, unless an intact file has its name. So does a state directory that cannot be listed,
if the directory that took the backup is missing.

**Test.** tests/server/test_chained_restores.py::test_unreadable_copy_of_a_moved_directory_fails_the_restore, and the tester's script.

**Cost.** An account whose home is closed to it must set `XDG_STATE_HOME` to restore a lost machine's backup.
