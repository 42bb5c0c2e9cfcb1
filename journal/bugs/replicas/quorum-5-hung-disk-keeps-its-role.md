# quorum-5: a hung disk on etcd's leader, and a restart of another replica, stopped the cluster

**Found by** a model tester of the cluster.

**How it showed.** The leader's syncs stopped returning, and the other two replicas elected a leader. One of them was restarted, and never served again. Its watchdog stopped its etcd twice and
recorded a defect of its disk, which ended the quorum. `rollout set 0` failed.

**Cause.** The hung replica's report kept the role `leader`, since both its supervisor's step and etcd's Raft loop were blocked. The restarted replica sent its membership requests there,
and counted it towards a majority that could replace its own member.

**Fix.** `LogWatchdog` corrects the roles in one place, before any decision: a member whose last entry has been behind another voter's and unchanged for 5 s is `disconnected`.
That includes the supervisor's own member, so an etcd that answers its status request but stores nothing is now restarted. The voter with the highest log keeps its role, so no disk is reinstated that was not before.

**Rejected by reading.** An age in the report misses a hung etcd beside a running supervisor, and peers of release 0.6.0. A comparison of terms misses a hung follower.

**Test.** `tests/cluster/test_hung_disk.py`. In one trial of the tester's script, the replica served 12 s after the start of its restart, and `rollout set 0` committed.

**Cost.** A restarted replica needs 5 s to notice the hung one. A member whose syncs or reports take over 5 s does not count for a verification or a rejoin meanwhile.
A supervisor that is itself blocked still reports its last state; `cluster status` shows `no_quorum` and the slow disk.
