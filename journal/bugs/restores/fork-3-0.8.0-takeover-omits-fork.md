# fork-3 (0.8.0): A takeover omits a fork's confirmed changes with only a warning

Found by a model, before that release. The old repository returned after a fork, and its takeover exited with 0.

**Cause.** The fork's record only produced a warning.

**Fix.** A takeover is refused, and names the fork's repository, unless `--abandon-forks` is given. A fork that has reached neither the repository nor this account's records stays unknown: the two share no state.

**Cost.** One more option.

**Test.** `test_repaired_repository_names_the_cluster_that_was_restored_without_it` in tests/deployment/restore/test_from_backup.py.

The unknown fork has an expected failure in tests/known_issues/test_restores.py.
