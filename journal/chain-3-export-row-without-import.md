# chain-3: An export row without an import row counted as missing

Found by a model tester. A net meter's file had one row per interval, with a magnitude and `Import` or `Export`. The true `energy_kwh` was +0.33,
and the report gave a reliable interval of -0.35 to -0.25.

**Cause.** `read_meter_file` added exports to the import channel, which was NaN in those intervals. They were then filled from other meters.

**Fix.** Such an interval imports nothing, as in a file with two columns. It stays missing if its export is 0 and the meter has both rows elsewhere,
or if the meter has no import row at all.

**Test.** tests/reports/test_meter_file.py::test_export_row_without_an_import_row_is_a_reading

**Cost.** If a file with both channels lacks the import row of an interval with exports, that interval is too low by its import.
