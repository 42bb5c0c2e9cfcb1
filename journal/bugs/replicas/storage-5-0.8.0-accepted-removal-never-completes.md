# storage-5 (0.8.0): `cluster remove` accepts a change that never completes

Found by a model tester. Of four replicas, a lost and a running one were removed together. The second stayed `leaving`, and `cluster add` was refused.

**Cause.** The command judged the whole change, and the supervisor each step. The supervisor also waited when there was nothing to repair, as after the return of a lost replica of three.

**Fix.** Both apply `is_removal_safe` to one voter at a time, so the command refuses this change. An accepted removal waits only while some replica is not ready. See [the decision](../../decisions/one-rule-for-removals.md).

**Cost.** A replica that returns during its removal leaves, even if two remain.

**Tests.** `test_removal_keeps_a_spare_replica_if_there_was_one` in tests/coordinator/test_membership_record.py; `run_overlapping_changes` and `test_replica_that_returns_during_its_removal_still_leaves` in tests/faults/test_supervisor_model.py.
