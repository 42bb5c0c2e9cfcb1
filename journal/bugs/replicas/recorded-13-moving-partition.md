# recorded-13: a moving partition stopped the whole cluster

**Found by** the project's earlier work, in the [release audit](../../decisions/release-audit.md).

**How it showed.** No replica served for up to 9 s, although a majority was connected.

**Cause.** etcd 3.5 keeps a silent peer connection until TCP retransmits. The watchdog's restart ended the outage only after its timeout and an election.

**Fix.** The supervisor sets `TCP_USER_TIMEOUT` to 5 s, and keepalive to 1 s, on etcd's peer sockets, through `pidfd_getfd`. The kernel then ends these connections
during the partition, and etcd keeps dialling. The watchdog stays, for systems that forbid that call.

**Test.** `tests/cluster/test_moving_partition.py`, which fails without the fix on etcd 3.5. Three storage-only replicas in network namespaces were also timed from the
move of a partition of 29 to 31 s to the next commit. Both versions ran at the same time on four shared cores, with etcd 3.5:

| The partition moves to | Before | After |
|---|---|---|
| The leader | 6.0 s, 9.3 s | 0.8 s, 0.2 s |
| The other follower | 4.1 s, 3.7 s | 0.1 s, 0.2 s |

No etcd was restarted in these four trials. In one `network/move_partition` under load, the watchdog still restarted one member. One
`network/drop_inbound_connections` recovered in 2.6 s, so the single refusal of 20 s that the audit recorded was not reproduced.

**Cost.** A few system calls for each of etcd's descriptors, at each poll of the supervisor.
