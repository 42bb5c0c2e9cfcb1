# fork-3: a second restore silently omits a restored copy's confirmed change

Found by a model tester in a development build of 0.8.0.

1. Run `backup create b`, stop the cluster, and run `backup restore b` without `--take-over`.
2. Start that cluster, run `agents revoke d3`, which exits with 0, and stop it.
3. With an empty `XDG_STATE_HOME`, take over the original repository. That exits with 0, and d3 is not revoked.

**Cause.** The first restore left no record in the original repository.

**Fix.** It [takes that repository over](../../decisions/forks.md).

**Test.** `test_later_takeover_on_another_machine_has_the_changes_of_a_restored_backup` and `test_fork_model.py` in tests/deployment/restore.

**Also found.** Just after a fence, `agents revoke` exits with 1, but commits on the old cluster. An exclusion that `apply.sh` applied
is listed as not applied when a newer backup is restored. The message now says that the change may be committed, and an exclusion that the log has
is listed only if a share could make an exception to it.
