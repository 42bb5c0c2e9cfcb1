# t-table-1 (0.8.0): an old disk or a peer's closed a gap in coverage

**Found by.** The model tester of the device table.

**How it showed.** A replica granted 100 leases, and lost its disk before a peer copied the records. It restarted on a copy of a peer's disk, or of its own after a clean stop. `unstopped_count` fell from 100 to 0 on every replica, and `rollout show --wait` exited with 0.

**Cause.** A contact ring did not name its replica, so the peer's runs were published as this replica's. And a closed run became the next run's predecessor, although a lost run lay between them.

**Invariant.** A replica claims only its own runs, and a run names a predecessor only if no other ran between them.

**Fix.** Each run has its owner's ID, in the header's former padding, and other replicas skip it. The supervisor attributes the runs of 0.8.0 to the owner in the disk's marker. Before it rejoins or reinstates a disk, it clears each run's `is_closed`. No run can start earlier, because a gateway confirms its head through the local etcd.

**Tests.** tests/server/devices/test_replaced_disks.py, and `lose_grants_with_whole_runs` in test_stop_invariant.py. They fail without the fix. The tester's script now counts 100 for both disks.

**Cost.** A rejoin after a clean stop leaves a gap, as a crash does, also if the disk was current.

**Limit.** The supervisor must notice that the disk is old. It does not if only `devices-*` is reverted, or in the cases under "What no protocol can detect" in docs/recovery.md.

**Alternative.** Deleting the rings at the supervisor's start misses a block-level snapshot, which only the peers reveal, and discards unread contacts of a swapped volume.
