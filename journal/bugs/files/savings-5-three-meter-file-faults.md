# savings-5: an export error code, a duration column, and a joined table with another delimiter

Found by the model tester of the `savings` area. One row `-1,-1` refused a file, and so did the header
`meter,start_time,duration,consumption_wh`; 0.6.0 read both. A joined table with `;` was dropped silently.

**Cause.** The check for mixed signs ran before error codes were removed. SDG&E's pattern was too short. The check of joined tables split
lines only at the first table's delimiter, and did not run if all lines without a reading were at the file's end.

**Fix.** Rare error codes that are the only negative exports become missing readings, with a warning. SDG&E's pattern includes
`Generation,Net`. The check of joined tables runs whenever a line has no reading, and splits at every delimiter.

**Test.** `test_export_error_code_is_a_missing_reading`, `test_duration_column_does_not_select_a_utility_layout` and
`test_joined_table_with_another_delimiter_is_refused` in `tests/reports/test_meter_file.py`, which failed before the fix.

**Cost.** One more pass counts the file's rows. Its time was not measured.
