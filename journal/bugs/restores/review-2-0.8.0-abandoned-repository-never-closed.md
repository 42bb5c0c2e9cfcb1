# review-2 (0.8.0): An abandoned repository is never closed after a second move

Found by a model reviewer. Its takeover lacked a confirmed revocation, and said that the old cluster was now fenced.

**Cause.** Archivers closed only the predecessor of the last `RepositoryChange`, and none after a restore.

**Fix.** They close every repository that the log has abandoned since the last test restore, each in its own thread. The warning says when the old cluster is fenced, and no longer that it is. See [repository-moves](../../decisions/repository-moves.md).

**Cost.** One request every 10 s for each lost repository, for ever.

**Test.** `test_abandoned_repository_is_closed_whenever_it_returns` in tests/deployment/restore/test_moves.py.
