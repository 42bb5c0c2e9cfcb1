# restore2-1: A repository whose only fence is damaged cannot be restored

Found by a model developer, from the code. With log object 0 truncated, `--fork --replace-server-key` failed and named that object.

**Cause.** Only a fence holds the sealed server key, and object 0 is the only fence until a takeover.

**Options.** Deriving the key from the recovery key works only for clusters that 0.9.0 created, and only with their first recovery key. A fallback for `--fork` alone would leave no way out: the fork would find the log whole, and advise the takeover that had just failed.

**Fix.** `create_repository` writes a copy, `first-fence`, and every read of object 0 falls back to it. So a takeover has every confirmed change. `repository verify` still names the damaged original.

**Limit.** A repository that 0.8.0 created has no copy. Any other damaged object still ends the log there, unless a snapshot follows it.

**Test.** `test_repository_whose_only_fence_is_damaged_has_every_confirmed_change` in tests/deployment/restore/test_from_repository.py. Two tests that damage every object now remove the copy first.

What remains has an expected failure in tests/known_issues/test_restores.py.
