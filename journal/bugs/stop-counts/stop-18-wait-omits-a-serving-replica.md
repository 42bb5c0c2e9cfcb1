# stop-18: `--wait` succeeded while the devices of an unread replica acted

A model tester blocked one replica's admin port for longer than a device counts as online, while its gateway served 30 of 34 devices.
`rollout set 0 --wait` exited with 0: "4 of 4 online devices have stopped; 30 offline devices may still act; records of replica-0 are missing".

**Cause.** The records of a majority were taken as evidence that a device was offline. A device reports to one replica, so they say nothing about the devices of another.

**Fix.** After a failed pass over a peer's pages, the admin process asks that peer's gateway workers for their status. While one serves and the peer's records end before the command,
every offline device [is awaited](../../decisions/wait-needs-evidence.md). A peer is taken to serve until the first pass has ended, so a restart of the admin process hides nothing.

| Option | Result |
|---|---|
| Require every replica's records | One replica that is down fails every wait with over 5% of its devices offline |
| Ask the supervisor | Its last report stays `ready` on a hung disk, where the replica serves nothing |
| Ask the gateway workers | Chosen: they are the processes that take reports |

**Cost.** One status request for each worker after a failed pass. A wait with over 5% of its devices offline also waits for a peer that rebuilds its table.
If a peer drops packets, such a wait can take two timeouts of 5 s longer after a start of the admin process. [stop-19](stop-19-unread-replica-is-lost.md) remains.

**Test.** tests/server/devices/test_unread_replica_wait.py.
