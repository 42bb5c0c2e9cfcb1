# savings-4: `export_credit_kwh` was ignored

Found by the model tester of the `savings` area. It was a regression of reports-8's fix: no export was subtracted, and +2.4 kWh was reported
as +1.85.

**Cause.** Every name with `credit`, `cost` or `charges` counted as money.

**Fix.** A name with an energy or power unit, other than after `per`, is not money, so the unread column is refused.

**Test.** `test_credit_column_with_an_energy_unit_is_refused` in `tests/reports/test_meter_file.py`, which failed before the fix.

**Cost.** A varying column such as `Cost ($/kWh)` needs `ignored_columns`.
