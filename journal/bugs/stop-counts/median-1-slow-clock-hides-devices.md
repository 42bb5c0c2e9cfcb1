# median-1: One slow clock hid acting devices

Found by a model tester, as a regression of the fix of [tally-4](tally-4-clock-ahead-hides-devices.md). With one replica's clock far behind, devices that could act were missing from the counts.

**Cause.** A replica dates its reports by its own clock, and expired them by the median clock. To a replica that is over 96 hours slow, every new report had expired.

**Fix.** A permission expires by the earliest clock. A report without a permission becomes `off` by the replica's own clock, as in 0.6.0.

**Failed attempt.** With the earliest clock for both, the test of [pilot-4](pilot-4-slow-clock-spreads-old-reports.md) fails. The median had needed a second peer in that test, which now has its original form again.

**Test.** `test_collector_whose_clock_is_behind_its_peers_hides_no_device` in tests/server/test_missing_reports.py.
