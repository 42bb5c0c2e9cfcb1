# report-2 (0.8.0): Homes that opt out through a ramp leave their group if a period starts during it

A model tester of the fix of user-2 found it. An effect of +0.3 kWh was reported as -1.80, a reliable `lower`.

**Cause.** `omit_switching_devices` deletes them before the departures are judged, although their label selected them.

**Open.** No fix was attempted. The fix to try is that of report-1, also for a relabelled device.

**Test.** An expected failure in tests/known_issues/test_ramped_reports.py.
