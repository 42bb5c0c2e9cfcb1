# backup-2 (0.8.0): Replicas cannot write a directory that another user shares with them

Found by a model tester, as a regression from the fix of outside-6 (0.8.0). Replicas that wrote the repository through its group were `unreachable` after the upgrade.

**Cause.** The store refused every writer that could not give its object to the owner of `repository.json`, as if only the owner could be the replicas' user.

**Fix.** That refusal remains only where `repository.json` is private to its owner. Otherwise a new object gets mode 644, and a new directory 755 with the root's group write bit, so the replicas read a fence whoever wrote it. Copying only the descriptor's group and mode would fail for an ACL, and for an owner outside that group. No writer changes the paths of another.

**Cost.** In a shared directory, only the root's permissions keep other users from the objects. All but the descriptor and the fork records are encrypted.

**Test.** `test_every_user_of_a_shared_repository_writes_objects_that_the_others_can_read` in tests/repository/test_stores.py.
