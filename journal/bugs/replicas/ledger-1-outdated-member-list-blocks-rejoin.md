# ledger-1: a peer's outdated member list blocks a rejoin

**Found by** a model tester, under load. Release 0.6.0 has the same fault. The test of history-1 missed it, because its hung peer's URL does not sort first.

**How it showed.** Of five replicas, the one whose peer URL sorts first had a hung disk, or reached only the replica with an empty disk.
The latter's etcd exited every 1 to 2 s until the fault ended, and its new WAL had the ID of the old, removed voter. No loss or wrong answer was seen.

**Cause.** A joining etcd fetches `/members` from the first peer that answers, in the order of their URLs (`getRemotePeerURLs`), and takes its ID from that list if the URLs match (`ValidateClusterAndAssignIDs`).
The first attempt failed that comparison. The second removed the retired voter, so the URLs matched the outdated list.

**Failed attempt (b70bb61, undone).** An attempt that retires a voter is unchanged: its unique retired URL matches no list in which that voter has the replica's URL.
Every other attempt waits up to 3 s for each voter to list the new non-voter. A voter that does not gets the placeholder URL of a moved member, so the new etcd cannot query it.
This requires that a majority of the replicas, including the leader, have confirmed. The URL is restored as soon as the new WAL has an ID.

**Rejected by reading.**
- Omitting the peer from `--initial-cluster`: etcd compares the member counts.
- Stopping an etcd whose WAL has another ID: it would already have run under it.
- Keeping the URL of a silent peer: it may resume in time to answer etcd.
- Restoring the URL only after the promotion: that voter could receive no snapshot during the whole catch-up.

**Test.** `test_empty_disk_rejoins_while_the_first_peer_serves_an_outdated_member_list` in `tests/cluster/test_hung_disk.py` was expected to fail.
With the attempt, in the tester's script on etcd 3.5.30, the rejoin took 7.5 and 10.5 s with a hung disk, and 7.6 and 10.7 s with the partition. Each run had one exit of etcd, and a new ID in the WAL.
The first runs preceded the early restoration of the URL, and the second ran four clusters at once.
With that peer killed instead, the rejoin took 2.9 to 3.1 s, and 3.5 s without the attempt (three concurrent pairs).

**Why it was undone.** It caused placeholder-1 and placeholder-2, which outlast their fault and can cost the quorum. This bug ends with its fault, or when that peer is stopped.

**Fixed in 0.8.0.** The supervisor [writes the new member's identity](../../decisions/membership.md) into its write-ahead log, so etcd asks no peer.
