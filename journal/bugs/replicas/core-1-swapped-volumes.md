# core-1: swapped volumes left a single voter

**Found by** the model tester of the core.

**How it showed.** Two replicas with each other's volume removed each other's member. The third alone acknowledged 120 submissions.

**Cause.** That of [scale-3](scale-3-copy-of-a-peers-disk.md).

**Fix.** The same. Both replicas wait and say whose disk they have, and etcd's files stay unchanged, so swapping back suffices. Disks of 0.6.0 have no name; their
replicas take over the members that they now hold.

**Test.** `tests/cluster/test_membership.py`, `test_swapped_volumes_lose_no_voter`. One attempt of the tester's script kept three voters.

**Cost.** Three replicas with two swapped volumes serve nothing until an operator swaps them back.

**Later.** That test failed twice in one CI run: `find_defect` reported an empty directory before the recorded defect, so the status did not name the
owner of the volume. The recorded defect now comes first.
