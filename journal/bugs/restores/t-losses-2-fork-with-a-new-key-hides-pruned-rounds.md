# t-losses-2: `--fork --replace-server-key` hides the pruned rounds of a cluster without a root key

Found by a model tester, in 2 of 2 runs. `versions list` and `versions verify` failed on the fork, although the old repository was readable.

**Cause.** The second fix of tools-8 (0.8.0) wrapped the earlier repositories' data keys with the new server key only in a takeover.

**Fix.** A fork does so too. It then uses a random server key, because the one that follows from its recovery key does not exist yet when the `Restore` entry is written.

**Test.** `test_fork_with_a_new_server_key_and_no_root_key_still_copies_the_pruned_rounds` in tests/deployment/restore/test_moves.py.

**Cost.** If such a fork is interrupted after it has created its repository, the repetition has another server key, so it needs another `--repository`. That repository has no entry yet.
