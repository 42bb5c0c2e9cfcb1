# variant-4: An old copy passes for the moved receipts directory

Found by the model tester of the `variant` area. The restore exited with 0, and a revoked device acted.

**Cause.** The fix of restore-4 recognizes the directory by one receipt, which every later copy has too. Without a receipt at the backup,
nothing is checked.

**First attempts.** A directory that was only renamed is now found ([admin-1](admin-1-renamed-receipts-directory.md)). For any other move, we argued that no fix is possible
without refusing every restore after the loss of that machine. Take two histories that are equal up to the backup. In one,
the operator then revokes a device and moves the directory. In the other, nothing more happens and the machine is lost. The backup and the
copy have the same bytes in both, so the restore has one result for both, and the manual promises success in the second. This is recorded-14's
limit: a restore cannot know of a receipt that it is not given. Its output says so, with the backup's time.

We tried refusing whenever the directory is absent. That refused this case, but also both tests in which the operator passes the moved, complete
directory. Operators would then always need `--skip-failed-receipts`, which also hides real failures.

**Fix.** That argument assumed that nothing outside the directory records the change. Each receipt is now also copied to the user's state directory, by server key
and path. The key is not `cluster_id`, since that changes with each restore. Without `--receipts`, a restore applies the copies of the path that took the backup. With it,
the restore fails if they show that the given directories are outdated. A lost machine leaves no copies, so its restore still succeeds.

**Test.** tests/server/test_chained_restores.py::test_old_copy_does_not_replace_the_moved_directory_that_took_the_backup

**Cost.** A second synchronous write per receipt. The copies (names, labels, public keys and the rollout's key, readable only by their owner) outlive the cluster directory.
Other accounts' receipts, and those from before 0.7.0, have no copy.
For them, the first argument still holds. See tests/known_issues/test_unrecorded_restore_evidence.py.
