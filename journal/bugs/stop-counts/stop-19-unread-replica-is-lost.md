# stop-19: `--wait` omits the devices of a replica that served unread, and was then lost (open)

The model tester of [stop-18](stop-18-wait-omits-a-serving-replica.md) replaced the blocked replica's disk before the stop. The wait exited with 0 while 30 of 34 devices acted, and named no missing records.
The same follows if that replica stops instead, or if the block includes its gateway's TCP ports while UDP and etcd pass.

**Cause.** The only record of those requests is unreadable or gone. The other tables have one gap in that replica's spans, and old reports of its devices.

**Why it is open.** A replica that was down for the same time, with those devices switched off, leaves the same log, spans and reports. That wait must succeed, so no rule on the table decides both.

| Option | Result |
|---|---|
| Await offline devices after any long gap of one replica | Every replaced or stopped replica fails the waits of a fleet with over 5% offline |
| Remember each time at which a peer was found serving unread | It would decide the tester's case, but not a block that includes the status request. The replica with the new disk answers waits too, so the observations must be in pages and checkpoints, with corrected clocks and a tolerance for ordinary restarts. Not built: it changes both formats, and could not be tested independently before the release |
| Grant no lease until a peer has the report | A blocked admin port would end the service of a healthy gateway, and a device with an earlier lease would still act |

The devices stay in `offline_unstopped_count`, which the wait prints, and get the stop with their next poll.

**Test.** The expected failures in tests/server/devices/test_unread_replica_wait.py.
