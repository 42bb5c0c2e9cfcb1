# A supervisor's idle connection outlasted a partition

**Found by** a run of the cluster tests on overloaded cores.

**How it showed.** `test_partition_leaves_no_peer_connection_that_waits_for_a_retransmission` still counted a connection after 30 s.

**Cause.** A supervisor probes etcd's peer ports before a start, and its pool keeps such a connection for 15 to 30 s. Only etcd's own sockets had keepalive probes.
The failed run did not record the connection's owner. In a trial with a partition just after a restart, the last one was a supervisor's, and it ended after 17.5 s, against 7 s for etcd's.

**Fix.** A supervisor's sockets send a keepalive probe after 5 s of silence. In the same trial, its connection ended after 7 s.

**Test.** `test_partition_ends_the_idle_connection_of_a_supervisor` in `tests/cluster/test_moving_partition.py`.

**Cost.** One probe every 5 s on each idle connection. A probe that stays unanswered for 2 s costs a new handshake.
