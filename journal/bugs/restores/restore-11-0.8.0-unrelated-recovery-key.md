# restore-11 (0.8.0): A takeover after a failed fork has an unrelated `recovery.key`

Found by a model tester. The key opened nothing, and could replace the valid one in an operator's safe.

**Cause.** The staging directory keeps its key for a repetition.

**Fix.** A cluster that creates no repository deletes it before the rename.

**Cost.** None.

**Test.** `test_takeover_after_a_failed_fork_has_no_recovery_key` in tests/deployment/restore/test_from_backup.py.
