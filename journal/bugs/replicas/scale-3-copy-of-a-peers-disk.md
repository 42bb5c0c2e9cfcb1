# scale-3: a block-level copy took a peer's identity

**Found by** the model tester of scale.

**How it showed.** Two etcd processes ran as one member. The copy then removed the healthy member, which sometimes ended the quorum for good.

**Cause.** The marker did not name its replica, and a member's published name counted as proof of its owner.

**Fix.** The marker names its replica. A peer's etcd directory counts as empty, and is never started. A marker of 0.6.0 is recognized by a peer that has the same
`disk_id`, or by the membership. Only a retired voter is ever removed, and never below n - 1 voters.

**Test.** `tests/cluster/test_membership.py`. The tester's script `cloned_disk.py` passes.

**Rejected or failed.** Setting the directory aside at once was not built: [swapped volumes](core-1-swapped-volumes.md) would then need a restore.

**Cost.** A copy of a 0.6.0 disk whose source does not answer still starts etcd before it is recognized.
