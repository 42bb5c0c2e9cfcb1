# append-1: a replaced WAL is not recorded if the supervisor ends while etcd stops

**Found by** a model tester of the fixes of segment-1 and defect-3. The code before those fixes has it too. Release 0.6.0 was not run.

**How it showed.** One of three replicas was down, and a follower's WAL segment was replaced by a copy. A `set_rollout(0)` was acknowledged 1.3 to 1.8 s later.
The follower and the leader were then killed (3 of 5 runs showed it) or got SIGTERM (2 of 5). The copy resumed without a defect, and became leader with a log that lacked that entry.
With all three running again, no replica was ready within the timeout of 25 or 50 s. No wrong answer was served. In 1 of 7 runs, the copy also resumed after a kill of only its etcd before the next poll.

**Cause.** `_stop_until_wal_is_verified` saves the defect after a graceful stop of up to 2 s, during which etcd acknowledges entries.
After a crash of etcd, `_mark_stopped` discards the WAL reader without `verify_segments`.

**Fix.** The defect is saved before etcd is stopped. Killing etcd instead was rejected without a trial:
`complete_copied_segments` would then be more likely to run while the copy is still being written.

**Left by that fix.** If etcd or the replica ends before the next poll, nothing has noticed the replacement. That is the window of followup-3, whose expected failure shows it.

**Test.** `test_replaced_wal_is_recorded_if_the_supervisor_ends_while_etcd_stops` in `tests/cluster/test_replaced_wal.py`.

**Fixed in 0.8.0.** The marker's file records the inodes of the segments that etcd has open, and a stopped member with another inode has a defect.
An overwrite in place, and a replacement within one poll of a segment's creation, remain assumptions.
