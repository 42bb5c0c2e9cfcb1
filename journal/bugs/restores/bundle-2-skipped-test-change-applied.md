# bundle-2: A test cluster's skipped revocation is applied

Found by a model tester, as a regression of the fix of replay-3. One directory changed a test cluster, and later received a restored cluster's files. Passing it applied the test's changes.

**Cause.** An operator's directory overrides a skip. Limiting that to an ancestor's receipts has not been tried. The fix stays, because replay-3 let a revoked device act.

**Test.** `test_skipped_revocation_of_a_test_cluster_stays_skipped` in tests/server/test_restored_epochs.py is expected to fail.

**0.8.0** closes this bug: see [restore-from-the-repository](../../decisions/restore-from-the-repository.md).
