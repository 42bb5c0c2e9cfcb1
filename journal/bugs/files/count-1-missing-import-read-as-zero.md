# count-1: a missing import row was read as 0 kWh

Found by a model tester, as a regression of chain-3's fix. Each meter had an import and an export row, but the imports ended four days early. A true `energy_kwh` of -0.15 was reliably higher.

**Cause.** Every interval with only an export counted as importing nothing.

**Fix.** That holds only for a meter that never has both rows. For the others the interval is missing, and each confidence interval includes the one in which the import is 0. The tester's files now cover the truth.

**Test.** `test_missing_import_row_of_a_meter_with_two_channels_is_ambiguous` in tests/reports/test_meter_file.py. It replaces the case of chain-3's test that expected the wrong reading.
