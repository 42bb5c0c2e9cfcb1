# report-1 (0.8.0): A ramped stop of one region invents a saving

A model tester of the fix of user-1 found it. A policy without effect got -2.00 kWh (-2.39 to -1.62) as a reliable `lower`.

**Cause.** `omit_switching_devices` deletes the region's acting devices, and its control devices are then taken for attrition.

**Open.** No fix was attempted. The fix to try is to omit devices only for a ramp between two random shares.

**Test.** An expected failure in tests/known_issues/test_ramped_reports.py.
