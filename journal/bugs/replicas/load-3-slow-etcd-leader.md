# load-3: a slow link at etcd's leader made the intact majority refuse every request

**Found by** a model tester of the cluster under load.

**How it showed.** With a delay of 0.45 s each way on the leader's links, the other two replicas refused 160 of 160 fetches each in 80 s. The watchdogs of one
stopped its healthy etcd three times, and deleted its directory.

**Cause.** The leader's heartbeats arrived at regular intervals, so no election started. A follower's confirmation takes two round trips, which exceeded its timeout.

**Fix.** Each supervisor reports its peers' response times. A leader's supervisor that has had no majority within the election timeout for 4 s fetches their reports
with a long timeout. If they form a fast majority without it, it pauses its etcd for three election timeouts, and they elect another leader.

**Rejected by reading.** etcd abandons a transfer of the leadership after one election timeout, which is less than the round trip. A restart needs a new verification
over the slow link. Yielding after slow commits alone could leave no leader when all links are slow.

**Test.** `tests/cluster/test_slow_leader.py`. In three consecutive trials of the tester's script, with 0.45, 0.8 and 0.45 s, each intact replica served 32, 28 to
29, and 21 to 24 of 40 fetches in the 20 s that include the change of leader. No directory was deleted. In two trials at 0.55 s, each served 70 to 73 of 80, and `rollout set 0` committed.

**After the first fix.** A delay of over 0.5 s each way looks like a partition to the connection watchdog. So in the third
trial, which followed such a delay, it restarted each etcd once, and that moved the leadership. In the second at 0.55 s it restarted the two intact ones.

**After quorum-4.** Since [quorum-4](quorum-4-slow-links-after-partition.md), consecutive trials at 0.8, 0.45 and 0.55 s restarted no intact replica's etcd, and their longest gap was
7.6 s. At 0.45 s the slow replica's own etcd was still restarted twice: by the connection watchdog 6 s after the pause began (cause not found), and 25 s later because its
verification timed out. That replica was ready 1.3 s after the delay ended.
Requests are refused until the leader has changed. Peers of release 0.6.0 report no response times.

**Cost.** No further request while the leader is fast. A leader whose supervisor alone is slow or cut off causes one election.

## The slow replica's own etcd

**Cause.** By reading, there were three; their fixes were measured only together.

1. A member without a quorum had 1 s for the write that precedes its verification, and that write takes 1.8 s. A new connection to a peer takes 2.7 s, against the verification's 2 s.
2. A request for a report that timed out closed its connection, and no new one opened within 1 s.
3. A verification of over 5 s between two successful polls counted as a partition.

**Fix.** Both timeouts grow by two measured round trips to the nearest majority. A query continues for 5 s after its timeout, which keeps its connection. A partition requires a missed poll.

**Test.** `tests/cluster/test_slow_replica.py` and `tests/storage/test_late_responses.py`. The first replaces the expected failure, which required that an unverified member is never
restarted while its commit index grows. That would also have spared a member that applies nothing. One live trial each, with 0.45 s on one replica's links:

| Case | Its served fetches in the last 20 s, before | After | Watchdog restarts, before and after |
|---|---|---|---|
| Its etcd is killed | 0 of 196 | 155 of 195 | 1, 0 |
| It restarts | 0 of 198 | 73 of 198 | 0, 0 |
| It leads | 165 of 197 | 127 of 197 | 0, 0 |

The other two served all of theirs. The restart by the connection watchdog did not recur even without the fix, so the third cause has only a unit test.

**Cost.** The slow replica still refuses some requests. On slow links, a blocked member is noticed up to 2 s later. Each poll of a hung process holds a connection for 5 s longer.
