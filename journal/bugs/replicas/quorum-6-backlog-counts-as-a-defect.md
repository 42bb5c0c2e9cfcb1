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

## Links above 600 KB/s

**Measurement.** Each peer connection's received bytes were read once a second, with the setup of `restart_with_backlog`, etcd 3.5 and two shared cores.
At 800 KB/s, the replica stored its first megabyte after 11 s, and its stream then delivered 80 MB without a new entry. At 100 KB/s it served after 64 s, which was sooner than at 800 KB/s.
So the assumption that a link above 600 KB/s carries the copies faster than the resets was wrong for a small backlog: the copies cost the same for any backlog, and the resets cost about 2 s for each message.

**Fix.** Such a link is now reset too, once its copies have taken as long as the resets of the remaining messages will. Their count is the missing entries divided by those of the last message.
Raising the limit instead would add resets to a large backlog whose copies end sooner, as in the third row. Slower links are treated as before.

| Backlog and link | Transfer | Seconds until it served, before | After |
|---|---|---|---|
| 3 MB, 800 KB/s | 4 s | Over 120, 47, 42, 35 | 19, 15, 13, 12 |
| 19 MB, 1 MB/s | 19 s | 120 | 56 |
| 19 MB, 2 MB/s | 10 s | 25 | 23, with no reset |
| 19 MB, 5 MB/s | 4 s | 9 | 8, with no reset |

The runs were alternated, and include about 4 s for the replica's start. The run of 120 s also had 19 resets.

**Test.** `test_fast_link_is_reset_once_its_copies_cost_more_than_the_resets` in `tests/cluster/test_duplicate_messages.py`. The expected failure stays, because its limit of 20 s is within the spread of the first row.

**Cost.** A member that receives entries on a fast link while its disk hangs can now have that stream reset.

**Still open.** Each reset loses part of a message, and copies are proven only after 1.5 MB. One run each, which this fix does not affect, took 64 s for 3 MB at 100 KB/s, 71 s with writes of about 10 KB/s, and 124 s for 2 MB at 40 KB/s.
The earlier trials of over 400 s did not repeat on this link, whose queue holds at most 0.5 s. etcd has no option that limits the copies.
