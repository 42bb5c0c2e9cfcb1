# label-3: A title's kW was ignored beside its kWh

Found by a model tester. "Energy in kWh, demand in kW" doubled the cost of half-hourly demand. Release 0.6.0 refused the file.

**Cause.** No pattern matched a power.

**Fix.** A power in a title is a doubtful unit, which must agree with that of the rows.

**Test.** `test_power_in_the_title_is_not_read_as_energy` in tests/reports/test_meter_file.py
