# outside-6 (0.8.0): The old cluster cannot read the fence of another user

Found by a model tester. After a takeover by a privileged user, the old cluster was `unreachable` and granted leases.

**Cause.** Objects have mode 600 and their writer's owner.

**Fix.** Objects and directories get the owner of `repository.json`. A writer that may not do that is refused before it creates anything.

**Cost.** A few more `stat` calls for each write.

**Test.** `test_object_gets_the_owner_of_the_repository_or_is_refused` in tests/repository/test_stores.py.
