# defect-2: a write-ahead log that was moved under a running etcd kept its vote

**Found by** a model tester. The fix of followup-3 was incomplete.

**How it showed.** With one replica down, a follower's `etcd/member` was moved to another file system, and a stop was acknowledged 4 s later.
After a crash the directory was moved back. It formed a quorum whose log lacked the stop, and no replica served.

**Cause.** `WalReader.read_position` compared only the inodes of segments that still existed.

**Fix.** The removal of the last segment counts as a replacement, so the supervisor saves a defect and stops etcd. etcd's own purge removes only older segments.
In the tester's script, the stop is now refused for lack of a quorum (one run). The window of one poll in followup-3 remains.

**Test.** `test_removal_of_the_last_segment_is_detected_but_a_purge_is_not` in `tests/cluster/test_replaced_wal.py` fails without the fix.

**Cost, by reading.** A member also rejoins if a poll finds its WAL directory renamed or unlistable, although its log may be complete. See [segment-1](segment-1-failed-listing-stops-a-member.md).
