# stop-15: After a rejoin that lost every report, one device can make `--wait` succeed

Open. A model developer found it while fixing stop-12, in a test without processes. It needs the loss of every table's reports, and a route that only a few devices have.

**Cause.** Devices without a report stop counting 10 minutes after the table's first report.

**Fix.** None was attempted. The rule of stop-12 would apply to every new table. After any rejoin that loses a minute of records, devices that never connected are presumed (listed-6), and would make the wait fail.

**Test.** `test_rejoin_awaits_devices_that_never_reach_the_cluster` in tests/server/devices/test_presumed_lease_wait.py is a strict expected failure.
