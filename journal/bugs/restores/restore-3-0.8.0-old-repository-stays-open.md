# restore-3 (0.8.0): Changes are confirmed while the old repository still accepts a takeover

Found by a model tester. The old repository became unreachable during a move. The repeated command and a revocation exited with 0, and a later takeover of the old repository lacked the revocation.

**Cause.** Only the first `repository init` waited for the closure.

**Fix.** The new repository gets the `RepositoryChange`, and so any later entry, only after the old one, unless the entry records an abandonment. See [repository-moves](../../decisions/repository-moves.md).

**Cost.** If the old repository fails during a move, commands exit with 3 until it returns or the operator repeats the move with `--abandon-current`. A replica of 0.8.0 refuses that option from this release's command, and does not wait for the closure.

**Test.** `test_nothing_is_confirmed_until_the_old_repository_is_closed_or_abandoned` in tests/deployment/restore/test_moves.py.
