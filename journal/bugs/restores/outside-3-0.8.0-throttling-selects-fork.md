# outside-3 (0.8.0): Two seconds of throttling turn a restore into a fork

Found by a model tester. The restore exited with 0 and lacked a confirmed revocation.

**Cause.** Without an option, any failure of the store selected a fork.

**Fix.** Only `--fork` forks, and it is refused while the repository is readable. A takeover that cannot read fails and changes nothing. The store's retries belong to another fix. See [repository-moves](../../decisions/repository-moves.md).

**Cost.** `backup restore PATH` needs an option.

**Test.** `test_restore_without_a_choice_changes_nothing_and_names_the_three` and `test_fork_of_a_readable_repository_is_refused` in tests/deployment/restore/test_from_backup.py.
