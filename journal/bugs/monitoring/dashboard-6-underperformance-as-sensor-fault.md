# dashboard-6: Evidence against the policy was shown as "Sensor faults"

Found by the model tester of the `dashboard` area. Six `underperforming` and two `invalid_sensor` reports showed as eight faults, without
reasons.

**Cause.** One list held every report.

**Fix.** `underperforming` has its own list and count, and the page names each fault's reason.

**Test.** tests/server/test_suspects.py and tests/server/test_dashboard.py

**Cost.** A script that read `underperforming` from `sensor_faults` must read the new list.
