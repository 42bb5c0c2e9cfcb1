# cluster-1: a slow disk on etcd's leader made every replica refuse requests

**Found by** a model tester on a live cluster.

**How it showed.** With `election_timeout_ms` of 2000 and 1.4 s for each sync of the leader's replica, the two healthy gateways refused in 98 of 114 polls over 35 s, and
`rollout set 0` failed after its 30 s.

**Cause.** A leader sends nothing while it syncs, so a request waits for up to two syncs. Gateways allow 1.5 s, and commands 1 s. No election starts, and
`is_slow_leader` considers only the links.

**Fix.** The leader's supervisor reads etcd's own totals of its syncs every 2 s. If their mean exceeds 0.1 s, it measures all members over one window of at least 3 s. If a majority
is at least twice as fast and has fast links, it transfers the leadership to the fastest of them. Each of its transfers in the last ten minutes doubles the window. No process is paused or stopped.

**Rejected by reading.** The supervisor's `DiskProbe` lags by eight samples, and misses a delay that affects only etcd's files. The pause of [load-3](load-3-slow-etcd-leader.md)
costs three election timeouts, and could elect another slow disk. The successor need not be verified, because the slow leader can make its verification time out.

**Test.** `tests/cluster/test_slow_leader_disk.py`. One live trial each on etcd 3.5, with strace's delay injection. No process was restarted:

| Replicas | `election_timeout_ms` | Delay | Transfers | `rollout set 0`, from the start of the delay |
|---|---|---|---|---|
| 3 | 2000 | 1.4 s on the leader's replica | 1 | Committed after 10.4 s |
| 3 | 1000 | 0.65 s on the leader's etcd alone | 1 | Committed after 6.6 s |
| 5 | 5000 | 2.2 s on the leader's replica | 1 | Committed after 12.5 s |
| 3 | 2000 | 0.8 s on all replicas, for 50 s | 0 | Failed |

**Cost.** The leader's supervisor requests etcd's metrics every 2 s. Requests are refused until the transfer. Peers of release 0.6.0 report no response times, so they are never successors.
If every majority has a disk as slow as in the last row, requests and commands are still refused. That is 16 times the limit of 50 ms, at which `cluster status` and an alert name the disk.

**Under CPU starvation.** With this fix and that of quorum-5, `experiments/starved_cluster.py` committed 14 and 15 of 20 rounds beside 12 busy loops, and 8 and 6 beside 24, on etcd 3.5 and a loaded machine.
No supervisor transferred the leadership or restarted a process.

**All disks slow.** Release 0.6.0 behaves alike. With the default election timeout and 30 s of delay on every replica's syncs, each of two polled gateways served in 3 or 4 of 56 polls at 0.8 s in both
releases, and at 0.4 s in 4 of 55 (0.6.0) and 7 of 55 (one trial each). `rollout set 0` committed only after the delay had ended. No promise is broken: the refusals are explicit, no majority is healthy,
and both releases require a sync within 50 ms (`docs/deployment.md`).
