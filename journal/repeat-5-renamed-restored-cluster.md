# repeat-5: A restore ignored a renamed restored cluster

Found by a model tester, as a regression of b9ff967. A restored cluster revoked a device, rotated a key and was renamed. The next restore, with only
the original's `--receipts`, exited with 0 and undid both.

**Cause.** The search for renamed directories ignored the receipts of restored clusters.

**Fix.** With `--receipts`, they fail the restore unless they only repeat an enrolment. The tester's script passes.

**Open.** Without `--receipts`, they are still ignored. Commit e071c45 refused for every such directory, and so also refused the documented restore of a
lost machine's backup beside an earlier restore. Applying them unasked is unsafe, since that cluster may have been a test.

**Test.** tests/server/test_receipts.py::test_receipts_directories_must_include_a_renamed_restored_cluster, and the expected failure in
tests/known_issues/test_renamed_restored_cluster.py

**Cost.** If the original has moved, a restore with `--receipts` also names a test cluster that lies beside it and has changes.
