# quorum-6: a backlog over a slow link counted as a defect of the disk (partly open)

**Found by** a model tester of the cluster.

**How it showed.** A replica missed an enrolment of 200,000 devices, 19 MB in etcd, and returned behind links of 500 KB/s. In two trials its watchdog stopped etcd 4 and 6 times, it deleted its
directory and rejoined 2 and 5 times, and it served after about 200 s. The link carries that backlog in 43 s. The others kept serving. Release 0.6.0 has the same fault.

**Cause.** etcd serves only after its whole backlog. The watchdog's 15 s ran regardless of progress, and a stall during which the commit index had grown counted against the disk.
The commit index alone does not show progress: in one trial it stood still for 95 s while etcd read 32 MB. That fits Raft's probe state, in which the leader repeats its first message,
of up to 1 MB, for every heartbeat response until it is acknowledged. The messages themselves were not decoded.

**Fix.** Growth of the commit index restarts the timeout, until it reaches the index that was known at etcd's start. Below that index, the timeout is 20 times as long while etcd's peer connections receive 150 KB in 15 s.
Counting all of the process's reads failed: local clients alone exceeded that rate, so an etcd with hung syncs was not restarted. The following trials still counted all reads.

**What stays open.** The replica is not reliably back sooner. With a threshold of 500 KB, three trials of the tester's script served after 71, 165 and 194 s; a fourth, on overloaded cores, had not served when it was cut off at 180 s.
No directory was deleted. The two slow trials had one restart, after the known backlog had been stored, and served about 4 s later. etcd has no option for the size of that message.
A restart discards the queued copies, but the next probe queues new ones: with restarts, the replica served after 200 s.
The fix of [backlog-3](backlog-3-slow-rejoin-over-a-narrow-link.md) discards most copies on links below 600 KB/s. This case then took 121 and 130 s.

**Test.** `tests/cluster/test_slow_backlog.py`, and `test_member_is_not_restarted_while_it_receives_its_backlog` in `tests/cluster/test_slow_replica.py`.
The open part is `test_replica_catches_up_within_five_times_the_transfer_time_of_its_backlog` in `tests/known_issues/test_availability.py`.

**Cost.** A member whose syncs hang during a transfer is restarted once the transfer ends (53 s in one trial), and at the latest after 20 timeouts. A stopped process was still killed after 15 s.
