# user-8 (0.8.0): One ramp made every later report 47 times slower

A model reviewer found it as review-6, and a model tester measured 93.5 CPU seconds and 990 MiB for 20,000 devices.

**Cause.** Each step was evaluated and stored for each device.

**Fix.** A step only extends its ramp's list of times, which devices share. See [ramps in reports](../../decisions/ramps-in-reports.md). The tester's script now measures 2.8 CPU seconds and 183 MiB after the ramp, and 2.0 and 182 before it, in one run.

**Test.** `test_history_has_every_share_but_one_change_for_each_command` in tests/reports/test_ramped_pilots.py.
