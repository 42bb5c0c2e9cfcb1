# followup-3: A write-ahead log that was replaced under a running etcd kept its vote

Found by a model tester. Release 0.6.0 has it too. With one replica down, a follower's WAL was replaced by a fast copy, a stop was acknowledged, and the power failed.
The stale disk then formed a quorum whose log lacked the stop, and no replica served (6 of 6 runs). The archives kept the entry.

**Cause.** etcd wrote to the unlinked file, and the supervisor read the copy by name. The recorded position therefore matched the copy.

**Fix.** If a segment's inode changes while etcd runs, the supervisor saves a defect and stops etcd. In the tester's script, the stop is now refused for lack of a quorum.

**Left by that fix.** A power cut within one poll of 0.5 s after the replacement is missed. Closing that gap needs the inode in the marker's file.
`tests/cluster/test_replaced_wal.py` shows it by pausing the supervisor between two polls: the copy then starts as a voter.
In one run it formed a quorum with a lagging member, which served no read within 90 s because its supervisor did not verify it.

**Test.** tests/cluster/test_replaced_wal.py

**Fixed in 0.8.0.** The marker's file records the inodes of the segments that etcd has open, and a stopped member with another inode has a defect.

**Fixed in 0.9.0: an overwrite in place.** Each poll reads the last record of the previous poll again. etcd never rewrites a valid record, so other bytes there are a defect, as another inode is.
That costs one read of one record for each of the last two segments. `test_member_whose_wal_is_overwritten_in_place_stops_voting` and `test_segment_that_is_overwritten_in_place_with_an_older_copy_is_detected` fail without it.

**Still open.** The poll misses a copy that has that record, and a segment that is replaced before its first poll. The lost records were then seen only by etcd. A watch on the directory would shorten the interval,
but the acknowledgement does not wait for the supervisor, so no observer outside etcd can close it. Both need a second program that writes etcd's files while it runs. That is a Byzantine disk, and the brief's replicas fail by crashing.

What remains has an expected failure in tests/known_issues/test_restores.py.
