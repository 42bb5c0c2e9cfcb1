# outside-7 (0.8.0): `repository init` accepts an unmounted share

Found by a model tester. The log was on one replica's own disk, the state was `available`, and the working repository was closed.

**Cause.** One replica created the directory, and no other had to see it.

**Fix.** Before the entry, a majority of the archivers must read the same bytes of `repository.json`. Comparing the ID would not do: after retries, each host can have its own repository with that ID.

**Cost.** On several hosts, a move to a directory needs a majority of upgraded replicas.

**Test.** `test_new_directory_must_be_the_same_on_a_majority_of_hosts` in tests/server/test_repository_peers.py.
