# user-7 (0.8.0): No report existed during a long ramp

A model tester found it on a live cluster: three days into a ramp of 30, the error denied that there was a control group.

**Cause.** Every step was a stage, and none lasted 12 hours.

**Fix.** The report compares the devices that the ramp does not switch in the period. If a group is then empty, the error names the ramp. See [ramps in reports](../../decisions/ramps-in-reports.md).

**Test.** `test_long_ramp_compares_the_devices_that_it_does_not_switch` in tests/reports/test_ramped_pilots.py.
