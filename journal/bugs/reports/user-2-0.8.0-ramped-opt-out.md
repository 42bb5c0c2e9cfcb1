# user-2 (0.8.0): Homes that opted out through a ramp left their group

A model tester found it on a live cluster: a reliable -1.27 kWh for a true +0.3.

**Cause.** The ramp's last step, from 0.025 to 0, was taken for the departure, and no remaining device had that share.

**Fix.** The departure is the command. See [ramps in reports](../../decisions/ramps-in-reports.md).

**Test.** `test_devices_that_opt_out_through_a_ramp_stay_in_their_group` in tests/reports/test_ramped_pilots.py.
