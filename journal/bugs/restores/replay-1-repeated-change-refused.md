# replay-1: A restore is refused for skipped changes that the operator repeated after the backup

Found by a model tester on a live cluster. The restore named a quarantine, a key and an exclusion, although it replayed the receipts that repeated them. It is a regression of the fix of operator-13.

**Cause.** `find_missed_changes` ran before the replay.

**Failed attempt, undone because it caused the loss bundle-1.** It runs after the replay. A receipt of the backup's own cluster counts as if the backup had its entry.
One of a later restored cluster counts only if it has the missed value, because a change of labels there may carry an older key.

**Tests.** `test_skipped_change_that_was_repeated_after_the_backup_is_not_named` in tests/server/test_restored_epochs.py is expected to fail.
`test_older_key_of_a_later_cluster_hides_no_missed_key_rotation` guards against a loss.

**0.8.0** closes this bug: see [restore-from-the-repository](../../decisions/restore-from-the-repository.md).
