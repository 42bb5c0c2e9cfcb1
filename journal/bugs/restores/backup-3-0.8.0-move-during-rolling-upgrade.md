# backup-3 (0.8.0): A move during a rolling upgrade leaves the old repository open

Found by a model tester, as a regression from the fix of restore-3 (0.8.0). One replica ran 0.8.0, and the old repository failed during a move. It was never closed, and its takeover lacked a confirmed revocation and fenced nothing.

**Cause.** An entry with `closes_previous` in the new repository counts as proof of the closure, but an archiver of 0.8.0 uploads that entry without closing.

**Fix.** A move needs log format 3, unless it abandons the old repository. The client also checks the releases, since it could otherwise reach a replica of 0.8.0. A move that 0.8.0's command and replica commit has no `closes_previous`, so its closure is retried as an abandoned repository's. See [repository-moves](../../decisions/repository-moves.md).

**Cost.** No plain move until every replica is upgraded.

**Test.** `test_move_waits_for_log_format_3_unless_it_abandons` and `test_move_is_not_sent_to_a_replica_of_an_earlier_release` in tests/deployment/restore/test_moves.py, and `UpgradeModel` in test_move_model.py.
