# recreated-2: A damaged recreated repository blocked every restore

Found by a model tester of the fix of recreated-1, before the release. With one early object of the new repository damaged, an intact backup was told to restore from that URL, which restored nothing.

**Cause.** The refusal needed only a later object that decodes. The refusal of a moved repository had the same test.

**Fix.** Both refuse only if a restore from the other repository can read the first entry that the source lacks.

That fix had its own bug, recreated-3, which the same tester found: if the backup ended among pruned rounds, the check failed at the skip, so a fork of an intact repository was accepted.
An intact snapshot at or after the entry now suffices. `test_backup_that_ends_among_pruned_rounds_leads_to_the_recreated_repository` failed without that.

Another tester found recreated-4: the check still failed at a skip that only the copied history covers. It now reads that history.
`test_early_backup_leads_to_a_successor_that_has_only_the_copied_history` failed without that.

A further tester found recreated-5: a snapshot whose history is not copied cannot start a cluster by itself, so the check also reads the entry after it. That tester wrote the fix and its test, which failed without it, and ran it on real clusters.
**recreated-6 is open,** with an expected failure: a fork of that repository itself fails. With the first error removed, the fork started, but its learner exited repeatedly, because it needs pruned rounds.

**Test.** `test_older_backup_is_forked_if_the_recreated_repository_is_damaged` failed without the fix, and the tester's script now forks.
