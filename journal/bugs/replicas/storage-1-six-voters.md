# storage-1: a kill during a rejoin left six voters

**Found by** the model tester of storage and recovery.

**How it showed.** Of five replicas, one was killed after its promotion and another failed later. The three intact ones never had a quorum again.

**Cause.** The new identity was promoted before the old one was removed, and only the rejoining replica removed it.

**Fix.** The order follows the membership: with n voters a retired one is removed first, and with n - 1 the new one is promoted first. Both counts have the same
quorum. All callers choose the same voter, so two removals cannot add up. The etcd leader's supervisor removes a sixth voter that 0.6.0 left.

**Test.** `tests/cluster/test_membership.py` generates sequences of rejoins that end after any step. In the tester's script, eight rejoins never showed six voters.

**Cost.** The leader's supervisor lists the members twice a second more. A cluster that has already lost its quorum this way still needs a failed replica's disk, or a restore.
