# history-2: a rejoin whose disk hung blocked every other rejoin

**Found by** a model tester of the cluster. The fix of [storage-7](storage-7-stalled-rejoin.md) was incomplete.

**How it showed.** Two of five replicas had empty disks, and the disk of the first non-voter hung. The other waited with "another replica is rejoining" until the hang ended.

**Cause.** Only a stopped etcd or a gap in the archive counted as a stall. The last report of the blocked supervisor showed neither.

**Fix.** A [stale report](history-1-stale-report-blocks-rejoin.md) and a sync of over 5 s count too. The latter covers a supervisor that has nothing to write.
The removal itself is unchanged. In one trial of the tester's script, the second replica served after 17.3 s.

**Rejected.** Comparing the non-voter's log position, which also stays unchanged during a slow transfer of a snapshot.

**Test.** `test_non_voter_of_a_replica_whose_disk_hangs_is_removed_for_another_rejoin` in `tests/cluster/test_hung_disk.py` fails without the fix.

**Cost.** If a disk hangs for 15 s while another replica waits, its rejoin begins again.
