# reset-1: an intact replica rejoined because writes extended its backlog

**Found by** a model tester of the fix of [backlog-3](backlog-3-slow-rejoin-over-a-narrow-link.md). Before that fix, etcd was stopped at most once in these cases, and did not rejoin. Release 0.6.0 was not run.

**How it showed.** A replica received 3 MB over a slow link while writes continued at 25 to 30% of the link's rate. Its etcd was stopped although its log advanced, and its intact directory was discarded. The others kept serving.

**Cause.** The end of the backlog was the commit index known at etcd's start. Beyond it, neither progress nor a transfer extended the timeout of 15 s, and a stall with progress counts as a failure. Two failures cause a rejoin.

**Fix.** `Watchdog.update_backlog_index` moves the end of the backlog with the leader's log until the member first reaches it.

Three storage-only replicas, with a backlog of 3 MB and cutoffs of 300 or 400 s:

| Link and writes | Before | After |
|---|---|---|
| 500 and 150 KB/s | Not served; 2 and 4 stops, 1 and 2 rejoins | Served after 81 and 150 s; no stop |
| 200 and 50 KB/s | Not served; 2 stops, 1 rejoin | Served after 149 s; no stop |
| 100 and 10 KB/s | Not served; 1 stop (two trials) | Not served; no stop. That is the open part of quorum-6 |

**Rejected.** A comparison with the leader's current index alone. By reading, a member that stores each entry but never serves is briefly behind at many polls under load, so it would never be restarted.

**Cost.** A member whose log advances, but never reaches the leader's, is neither restarted nor replaced. It stays out of service even if a snapshot would be smaller than its backlog.

**Test.** `test_stall_timeout_follows_a_backlog_that_writes_extend` in `tests/cluster/test_supervisor_decisions.py`. Without the fix, each case stops etcd after 17 s.
