# repeat-5: A restore ignored a renamed restored cluster

Found by a model tester, as a regression of b9ff967. A restored cluster revoked a device, rotated a key and was renamed. The next restore, with only
the original's `--receipts`, exited with 0 and undid both.

**Cause.** The search for renamed directories ignored the receipts of restored clusters.

**Fix.** With `--receipts`, they fail the restore unless they only repeat an enrolment. The tester's script passes.

Without `--receipts`, the restore names the changes in the user's copies. Applying them caused [epoch-4](epoch-4-abandoned-restore-clock-ahead.md).

**Failed attempt.** Commit e071c45 refused for every such directory, and so also refused the documented restore of a lost machine's backup beside an earlier restore.

**Test.** tests/server/test_receipts.py::test_receipts_directories_must_include_a_renamed_restored_cluster, and
tests/server/test_chained_restores.py::test_restore_without_receipts_keeps_the_changes_of_a_moved_or_deleted_directory

**Cost.** If the original has moved, a restore with `--receipts` also names a test cluster that has changes. `--allow-running-original` prevents that.

**Other paths.** The copies also reveal a restored cluster at any other path. The restore fails only if the result would lack one of its changes, and a new share above 0
does not count ([epoch-5](epoch-5-omitted-pilot-and-server-key.md)), which avoids e071c45's refusal. See tests/server/test_restored_epochs.py::test_omitted_restored_cluster_at_another_path_fails_the_restore.

**Open.** Another account's receipts and those of 0.6.0 have no copies. See tests/known_issues/test_unrecorded_restore_evidence.py.
