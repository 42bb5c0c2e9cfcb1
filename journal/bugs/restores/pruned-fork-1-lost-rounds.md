# pruned-fork-1: A fork of a pruned backup cannot be verified once the repository is lost

Found by a model tester, in one run. Open.

**Cause.** The pruned rounds were only in that repository, as an operator who sets a retention accepts. `versions list` and `versions verify` begin at the first entry, and so fail for ever.

The restore did not say so. It now does: `test_fork_of_a_backup_names_the_pruned_rounds_that_it_lacks` failed without that message.
No fix of the two commands was tried. They would need a record that the rounds are lost, and not only unreachable.
