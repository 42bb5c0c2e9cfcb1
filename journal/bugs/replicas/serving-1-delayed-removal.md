# serving-1: a delayed removal left three of five voters

**Found by** a model tester of the fixes in the core.

**How it showed.** A rejoining replica's request to remove its old voter was delayed by a partition. Another replica evicted its non-voter and removed its own old
voter. Then the request arrived, and two replicas acknowledged versions.

**Cause.** etcd's removal is unconditional, so the check of [storage-1](storage-1-six-voters.md) held only while the caller's non-voter existed.

**Fix.** Whoever evicts a non-voter first removes the voter that it would have removed. A late request then finds nothing.

**Test.** `tests/cluster/test_membership.py`, `test_delayed_removal_of_an_evicted_rejoin_removes_no_further_voter`.

**Cost.** None: the removed voter was silent, and the quorum stays the same.
