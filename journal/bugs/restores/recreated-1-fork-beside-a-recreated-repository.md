# recreated-1: An older backup is sent to `--fork`, although its repository was created again at its URL

Found by a model tester, in 2 of 2 runs. After `repository init SAME_URL --abandon-current`, a takeover from an earlier backup advised `--fork`. The fork lacked a confirmed revocation that was readable at that URL.

**Cause.** Another `repository_id` at the URL counted as a lost repository. No entry of the backup links to the new one.

**Fix.** If the recovery key opens the repository at that URL, and it has a later index than the backup, a takeover and a fork are refused with "restore from that URL".
Otherwise the repository cannot be told from another cluster's, so the fork stays possible, and the error and the fork's warning name the URL first.

**Test.** tests/deployment/restore/test_moves.py::test_older_backup_leads_to_the_repository_that_was_created_again and ::test_older_backup_without_the_recovery_key_names_the_url_before_a_fork

**Cost.** None.
