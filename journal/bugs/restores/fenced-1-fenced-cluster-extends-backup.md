# fenced-1: A fenced cluster extends production's backup

Found by a model tester, in 2 of 2 runs. The old site returned after a takeover, and its scheduled `backup create` appended the `Fenced` entry.
The successor could then neither extend the backup nor be restored from it. A fork from it dated the loss by that entry, which was after the successor's revocations.

**Cause.** `_copy_new_entries` refused only a rehearsal, and the fork's warning ignored `fence_reason`.

**Fix.** An existing backup is extended only if the cluster's status, read after its head index, is not `fenced`. A new backup is still possible, because a cluster that a clone has fenced may have the only copy of its last rounds.
The warning for a fenced log says that all of the successor's changes are missing.

**Limit.** A replaced cluster that has not yet read its repository does not know of the fence, and can still extend the backup with a round of its own. Refusing every backup while the repository is unreachable would
remove it when it is needed most. A restore from such a backup is refused while the repository is readable, and names it.

**Test.** tests/deployment/restore/test_from_backup.py::test_fenced_cluster_extends_only_a_new_backup and ::test_fork_of_a_fenced_log_does_not_date_the_loss_by_its_last_entry

**Cost.** One status request for each extension.
