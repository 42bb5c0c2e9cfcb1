# restore2-1: A repository whose only fence is damaged cannot be restored (open)

Found by a model developer, from the code. With log object 0 truncated, `--fork --replace-server-key` fails and names that object.

**Cause.** Only a fence holds the sealed server key, and object 0 is the only fence until a takeover.

**Open.** A fix needs a second copy of the secrets in the repository, or a restore that works without the old key. Neither was tried. A backup has the key.

**Test.** tests/known_issues/test_repository_backups.py::test_repository_whose_only_fence_is_damaged_can_be_restored
