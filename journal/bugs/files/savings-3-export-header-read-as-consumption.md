# savings-3: `Net Export kWh` was read as consumption

Found by the model tester of the `savings` area. It was a regression of reports-1's fix: with that header as `columns.energy`, +2.4 kWh was
reported as -2.32, `lower`.

**Cause.** The sign came from the role alone, even if the header contradicted it.

**Fix.** An `energy` column whose header names exports is refused, unless a word such as `import` or `without` precedes the export word.
Negation was rejected: the header does not show whether the column is a net value or only the export channel.

**Test.** `test_export_header_is_refused_as_the_energy_column` in `tests/reports/test_meter_file.py`, which failed before the fix.

**Cost.** A consumption column with such a header must be renamed.
