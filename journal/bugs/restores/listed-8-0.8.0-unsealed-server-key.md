# listed-8 (0.8.0): A backup taken with the cluster directory holds the server key unencrypted

Found by a model that read the records of that release. Open.

**Cause.** Such a backup is the only restore that needs no recovery key. Sealing it would trade a possible leak for a possible loss:
[repository-moves](../../decisions/repository-moves.md) compares the options, by reasoning only. None was built.

**Test.** An expected failure in tests/known_issues/test_repository_backups.py.
