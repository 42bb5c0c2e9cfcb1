# chain-3: An export row without an import row counted as missing

Found by a model tester. A net meter's file had one row per interval, with a magnitude and `Import` or `Export`. The true `energy_kwh` was +0.33,
and the report gave a reliable interval of -0.35 to -0.25.

**Cause.** `read_meter_file` added exports to the import channel, which was NaN in those intervals. They were then filled from other meters.

**Fix.** Such an interval imports nothing, as in a file with two columns. It stays missing if the meter has no import row at all.
For a meter that has both rows elsewhere, see [count-1](count-1-missing-import-read-as-zero.md).

**Test.** tests/reports/test_meter_file.py::test_export_row_without_an_import_row_is_a_reading
