# replay-4: A restore with every receipt undoes the end of an exclusion

Found by a model tester on a live cluster. A cluster was restored without the end of an exclusion, and ran `rollout set 1`. The next restore had every receipt, exited with 0, and excluded the devices.

**Cause.** The replay appends a receipt's whole rollout, and recorded no conflict for an outdated exclusion in it.

**Fix.** The restore names an ended exclusion that is in the first rollout of a later epoch, unless that command or a later one named its labels.
With `--skip-failed-receipts`, the devices stay excluded until the operator ends the exclusion again.

**Tests.** `test_outdated_exclusion_of_a_restored_cluster_is_named` in tests/server/test_restored_epochs.py fails without the fix.
`test_exclusion_that_a_restored_cluster_set_again_is_not_named` guards against a needless refusal.

**Cost.** If the restored cluster set the exclusion again, but only the receipt of its next rollout is passed, the restore names it too.

**Still open.** A receipt of 0.6.0 with the fleet's share at 0 and the exclusion first equals that of a command that set it, and counts as one.
Those devices stay excluded without a message. `test_outdated_exclusion_in_a_stop_without_rollout_labels_is_named` is expected to fail.
