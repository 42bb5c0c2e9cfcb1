# t-restore-3: `--fork` fails if the last object is damaged or missing

Found by a model tester, in 5 of 5 runs. One bad object made the intact log before it unrestorable.

**Cause.** The restore read the last object to find the epoch of its secrets, before the code that tolerates damage.
That code also read from object 0, so it ended at earlier damage that a snapshot covers.

**Fix.** The secrets come from the epoch of the last intact object, and a fork skips an epoch whose fence is damaged. A fork first tries to download through the last intact object. A takeover still refuses, and names `--fork`.

**Test.** tests/deployment/restore/test_from_repository.py::test_fork_restores_the_log_before_a_damaged_last_object

**Cost.** None.
