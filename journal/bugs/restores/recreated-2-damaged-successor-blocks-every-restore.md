# recreated-2: A damaged recreated repository blocked every restore

Found by a model tester of the fix of recreated-1, before the release. With one early object of the new repository damaged, an intact backup was told to restore from that URL, which restored nothing.

**Cause.** The refusal needed only a later object that decodes. The refusal of a moved repository had the same test.

**Fix.** Both refuse only if a restore from the other repository can read the first entry that the source lacks.

**Test.** `test_older_backup_is_forked_if_the_recreated_repository_is_damaged` failed without the fix, and the tester's script now forks.
