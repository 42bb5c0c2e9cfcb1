# chain-5: A restore ignored the user's own copies of later receipts

Found by a model tester. The restore exited with 0 and undid a revocation in three cases: a survivor's archive, a revocation from another directory than the
one that took the backup, and a revocation in a cluster that had been restored to another path.

**Cause.** Copies from other paths were read only if the backup named its directory and that directory was missing.

**Fix.** Every restore reads all of the user's copies. It names the changes of the later ones that were not passed.
Applying those of the backup's own cluster caused [epoch-2](epoch-2-clone-receipts-applied.md).

**Test.** tests/server/test_chained_restores.py::test_restore_names_the_copies_from_another_directory_of_the_same_cluster, and the tester's script.
The harness's second operator now has another state directory, so that tests of incomplete restores still lack its receipts.

**Cost.** Each restore reads every copy under its server keys.
