# report-2 (0.8.0): Homes that opt out through a ramp leave their group if a period starts during it

A model tester of the fix of user-2 found it. An effect of +0.3 kWh was reported as -1.80, a reliable `lower`.

**Cause.** `omit_switching_devices` deletes them before the departures are judged, although their label selected them.

**Fix.** That of report-1 (0.8.0).

**Test.** `test_opt_out_just_before_a_period_keeps_its_group` in tests/reports/test_ramped_pilots.py.
