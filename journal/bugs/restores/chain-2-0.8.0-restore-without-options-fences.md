# chain-2 (0.8.0): A restore without options fences production

Found by a model, before that release. A test of a backup beside a stopped cluster ended that cluster.

**Cause.** A shared host counted as the wish to take over.

**Fix.** A restore needs exactly one of `--take-over`, `--allow-running-original` and `--fork`. The comparison of hosts is deleted. See [repository-moves](../../decisions/repository-moves.md).

**Cost.** Scripts that restore without an option must add one.

**Test.** `test_restore_without_a_choice_changes_nothing_and_names_the_three` in tests/deployment/restore/test_from_backup.py.
