# storage-8: a healthy storage-only replica was `unreachable`

**Found by.** The model tester of the `storage` area.

**How it showed.** `cluster status` showed it so, and `versions verify` always failed.

**Cause.** Both needed a gateway or an admin process on that replica.

**Fix.** Its state is `storage_only`. `versions verify` reads its archiver through another replica's admin process.

**Test.** `tests/cluster/test_supervision.py::test_storage_only_replica_is_named_and_verified`. It fails on 0.6.0. The tester's
script now passes.

**Cost.** A new state, and a new admin request, `ReadReplicaEntries`, which a replica of 0.6.0 refuses.
