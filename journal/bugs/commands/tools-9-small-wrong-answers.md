# tools-9: Small wrong answers

Found by the model tester of the `tools` area. (b) Nameplates with `area_unit=ft2` and `capacity_unit=tons` were committed as m² and kW.
(c) An update with other `initial_weights` exited with 0. (d) An export stated the first
`action_std`. (e) `--label Region=north` missed the column `Region`.

**Cause.** (b) Columns that name no field were ignored. (c) The path was not compared. (d) The provisioned specification was exported. (e) Only enrolment normalized labels.

**Fix.** (b) Another unit in a column, named or not, or in the title is refused.
(c) Another path is read, and must have the same digest. (d) An export uses its version's job. (e) `--label` is normalized, unless
a device has the exact spelling.

**Test.** tests/envs/test_nameplate_file.py, tests/coordinator/test_job_update.py and tests/server/test_operator_writes.py

**Cost.** None.

**(a)** A fault that was reported 30 days ago still made a suspect, because `list_faults` ignored `--hours`. It now applies that period.
The test is `test_fault_ages_out` in tests/server/test_device_reports.py.
