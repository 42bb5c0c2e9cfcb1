# tools-3: A restore drew other groups for past periods

Found by the model tester of the `tools` area. For a cluster of 0.4.0 whose backup preceded its first `rollout set`, a saving of 2.40 kWh a
day was reported as about 0.

**Cause.** Receipts omitted the rollout's key, and the restore drew a new one but kept the entries' times.

**Fix.** Receipts hold the key. Those of 0.6.0 have none, so their entries then get the time of the restore.

**Test.** tests/server/test_receipts.py::test_first_rollout_of_a_cluster_keeps_its_key

**Cost.** Whoever reads a receipt can compute the groups, as any administrator can.
