# abandon-4: A brief return of the original drops the restored cluster's end of an exclusion

Found by a model tester on a live cluster. The next restore exits with 0, and the devices stay excluded. It is a regression of the fixes of skip-1 and skip-2, which stay because those bugs let excluded devices act.

**Cause.** An abandoned epoch is checked by `find_lost_changes`, which ignores an ended exclusion.

**Fix.** `find_ended_exclusions` names each exclusion of the result that the epoch ended, unless it or the original set it again later.
Without `rollout_labels`, as in 0.6.0, each share that changed counts as named by the command. The copies of an abandoned cluster had the same gap if they preceded the backup.
Calling `find_lost_shares` would not do: it needs `rollout_labels`, and ignores receipts before the backup.

**Tests.** `test_end_of_an_exclusion_in_an_abandoned_cluster_is_named` in tests/server/test_restored_epochs.py fails without the fix.
`test_end_of_an_exclusion_that_was_set_again_is_not_named` guards against a needless refusal.
On a live cluster, the tester's history of 0.6.0 is refused with the change named, and its control is restored (one run each).

**Cost.** A receipt of 0.6.0 does not show that its command repeated an existing exclusion, so the restore still names the end after such a command.
