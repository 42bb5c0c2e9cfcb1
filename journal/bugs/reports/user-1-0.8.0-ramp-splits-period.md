# user-1 (0.8.0): A ramp for 2% of the devices cut the report to its last day

A model tester found it on a live cluster: the report gave `lower` for one day, instead of `higher` for 14.

**Cause.** Each step counted as a command, and added its devices to the count that starts a stage.

**Fix.** A ramp is one change, and a stage counts distinct devices. See [ramps in reports](../../decisions/ramps-in-reports.md).

**Test.** `test_ramp_for_few_devices_starts_no_period` in tests/reports/test_ramped_pilots.py.
