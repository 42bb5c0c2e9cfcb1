# stop-15: After a rejoin that lost every report, one device could make `--wait` succeed

A model developer found it while fixing stop-12, in a test without processes. It needs the loss of every table's reports, and a route that only a few devices have.

**Cause.** Devices without a report stop counting 10 minutes after the table's first report.

**Fix.** [A wait omits a device only on evidence](../../decisions/wait-needs-evidence.md). The spans of the workers show whether every replica's reports are lost, so an ordinary rejoin or crash changes no wait.

**Cost.** stop-9 now also follows such a loss, for one lease.

**Test.** `test_rejoin_awaits_devices_that_never_reach_the_cluster` in tests/server/devices/test_presumed_lease_wait.py, and test_lost_history_wait.py beside it.
