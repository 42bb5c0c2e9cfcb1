# report-3 (0.8.0): The days of a ramp from 0 to 1 count as baseline

A model tester of the fix of user-1 found it. A later week without effect got +0.89 kWh as a reliable `higher`.

**Cause.** The baseline ends at the first random change, and a finished ramp has only its last fraction.

**Open.** No fix was attempted. The fix to try is to end the baseline at any ramp too.

**Test.** An expected failure in tests/known_issues/test_ramped_reports.py.
