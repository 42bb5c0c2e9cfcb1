# backup-1 (0.8.0): A repository that was replaced at its own URL stays open

Found by a model tester. A mount disappeared, and the operator created a repository at the same URL with `--abandon-current`. After the mount's return, a takeover of that URL exited with 0, and lacked a confirmed revocation.

**Cause.** A `RepositoryChange` names no previous repository if the URLs are equal, so nothing closed it.

**Fix.** `list_abandoned_repositories` takes that repository from the preceding link in the log, which also covers the entries that 0.8.0 wrote. Its closure checks the ID, so it writes only once the old repository is back. A takeover then follows it to the new ID, and is refused until the new repository is visible.

**Cost.** One read every 10 s while the old repository is absent. Like any abandoned repository, it stays open if the cluster is lost before it returns.

**Test.** `test_repository_that_was_replaced_at_its_url_is_closed_when_it_returns` in tests/deployment/restore/test_moves.py, and `UpgradeModel` in test_move_model.py.
