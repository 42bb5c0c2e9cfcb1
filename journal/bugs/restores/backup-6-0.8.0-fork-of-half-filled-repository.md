# backup-6 (0.8.0): A fork of a half-filled repository drops changes that the old one has

Found by a model tester. The cluster was lost during a move. The refused takeover of the new repository advised `--fork`, which exited with 0 and a warning, without a revocation that the intact old repository held.

**Cause.** The unfinished upload counted as a permanent omission, although the part that was read names the previous repository.

**Fix.** Such a fork first reads on in the repositories that this part names, and is refused, with the URL, if it reaches their end and they accept writes. The takeover's error advises a fork only if the previous repository and the backups are lost.

**Second fix.** After several moves, a short prefix named only a deleted repository, and the fork still succeeded. A move now writes the previous link into the new repository, before its entry commits, and a fork follows those links.

**Cost.** One encrypted object for each move. A repository that release 0.8.0 created lacks it, so only its prefix is followed.

**Test.** `test_fork_finds_the_previous_repository_that_a_short_prefix_does_not_name` and `test_half_filled_repository_is_forked_only_if_the_previous_one_is_lost` in tests/deployment/restore/test_moves.py.
