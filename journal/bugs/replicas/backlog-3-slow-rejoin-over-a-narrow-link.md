# backlog-3: a replica with an empty disk rejoins late over a slow link

**Found by** a model tester of the fix of [quorum-6](quorum-6-backlog-counts-as-a-defect.md). Release 0.6.0 was not run.

**How it showed.** A replica with an empty disk needed about 2 MB (20,000 devices) over a link of 200 KB/s. In three trials, it had not served after 202 to 205 s, and its etcd was not restarted. The others kept serving.
The code before that fix served after 188 and 204 s, with 5 and 6 rejoins. The cutoff is too close to those times to prove or exclude a regression. At 5 MB/s, the trial passed in 15 s.

**Cause.** By reading, it is the open part of quorum-6: the leader queues copies of its first message, which fill the link. `Watchdog.detect_stall` counts them as a transfer, so no restart discards them for 300 s.
The messages were not decoded.

**Did the fix of quorum-6 make it worse?** The trials show no regression. With a cutoff of 600 s, the code before that fix served after 30 s in one trial and not at all in the other, in which its link carried 120 MB.
The code after it served after 442 and 465 s. Both have the fault, and its extent varies too much for two trials to rank them.

**Fix.** No message exceeds 1.5 MB, so a stream that delivers more without a new entry carries copies. If the log is behind and the connections receive 10 to 600 KB/s, `DuplicateDetector` has the busy ones reset,
which discards the leader's queue. The leader then repeats its next message too, so they are reset after each message until the backlog is stored. Raft tolerates lost messages, and neither the process nor the membership changes.
A snapshot arrives on an inbound connection, and so triggers no reset.

Three storage-only replicas in network namespaces, with etcd 3.5, and the seconds until the replica served:

| Case | Before | After |
|---|---|---|
| Empty disk, 2 MB, 200 KB/s | 442, 465 | 34, 45, 48, 49 |
| Intact disk, 19 MB, 500 KB/s | Over 400 | 121, 130 |
| 3 MB, 200 KB/s, and another replica is killed after 12 s | Over 240 | 74 |
| 19 MB, 2 MB/s | 38 | 31, with no reset |
| Empty disk, a snapshot of 6.5 MB, 200 KB/s | Not run | 65, with no reset |

Some of these trials preceded two corrections: the first version also reset a stream that was busy at its first measurement, and an idle one in front of a hung disk.

**Cost and limit.** Each message waits for the supervisor's next poll, so the link still carries three to seven times the backlog. Without resets, the copies are queued only once, so by calculation
a backlog of over about 40 MB at 500 KB/s can now take longer. Copies that arrive only in the leader's own requests, or on a faster link, are not discarded: that is the open part of quorum-6. The resets need `pidfd_getfd`.

A model tester then measured that cost at less than half the calculated size: 18 MB in entries of 1 MB at 400 KB/s took 148 and 149 s with 19 resets each, against 121 and 110 s before the fix.
With or without the resets, the replica had not served after 400 s with 2 MB at 40 KB/s, or with 3 MB at 100 KB/s and writes of 10 KB/s. The manual's "about four times as long" was wrong for those cases, and was corrected.
With continuing writes, the resets also exposed [reset-1](reset-1-writes-extend-the-backlog.md).

**Test.** `tests/cluster/test_duplicate_messages.py`. Its live test, `test_replica_with_an_empty_disk_rejoins_over_a_slow_link`, timed out after 200 s without the fix.
