# backlog-3: a replica with an empty disk rejoins late over a slow link (open)

**Found by** a model tester of the fix of [quorum-6](quorum-6-backlog-counts-as-a-defect.md). Release 0.6.0 was not run.

**How it showed.** A replica with an empty disk needed about 2 MB (20,000 devices) over a link of 200 KB/s. In three trials, it had not served after 202 to 205 s, and its etcd was not restarted. The others kept serving.
The code before that fix served after 188 and 204 s, with 5 and 6 rejoins. The cutoff is too close to those times to prove or exclude a regression. At 5 MB/s, the trial passed in 15 s.

**Cause.** By reading, it is the open part of quorum-6: the leader queues copies of its first message, which fill the link. `Watchdog.detect_stall` counts them as a transfer, so no restart discards them for 300 s.
The messages were not decoded.

**Fix to try.** None has been attempted. First compare both versions with a cutoff of 600 s. Then end the longer timeout once etcd has received several times the leader's database size without a new entry, and reset
only the peer connections, so that the queued copies are discarded without a rejoin. The next probe may queue new copies, as it did after the restarts in quorum-6.

**Test.** It shares `test_replica_catches_up_within_five_times_the_transfer_time_of_its_backlog` in `tests/known_issues/test_availability.py` with quorum-6. That test's replica keeps its disk, so no test covers the empty disk.
