# runbook-2: A title with dates was refused as a data row

Found by a model tester, as a regression of [tools-2](tools-2-rows-above-header.md). A meter file with the title `Period,2027-01-02,2027-01-16` was refused. So was a device file with the title `2027-01-09`.

**Cause.** A date passed for the number in the energy column.

**Fix.** A date counts as a value only in a time column.

**Still refused.** `2027-01-09` is a valid device name, so skipping that line could drop a device. The error names the line and the remedy, and the changelog has the step.

**Test.** `test_title_with_a_date_in_the_energy_column_is_not_a_reading` in tests/reports/test_meter_file.py
