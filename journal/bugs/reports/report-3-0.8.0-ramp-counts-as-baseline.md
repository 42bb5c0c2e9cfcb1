# report-3 (0.8.0): The days of a ramp from 0 to 1 count as baseline

A model tester of the fix of user-1 found it. A later week without effect got +0.89 kWh as a reliable `higher`.

**Cause.** The baseline ends at the first random change, and a finished ramp has only its last fraction.

**Fix.** The baseline ends at the first random share or ramp (`find_first_random_time`).

**Test.** `test_ramp_to_all_devices_is_no_baseline` in tests/reports/test_ramped_pilots.py.
