# tally-2: `PV_GENERATION` in a column of notes was ignored

Found by a model tester. A true `energy_kwh` of -0.2 was a reliable +0.82, after the fix of [count-6](count-6-needless-refusals.md).

**Cause.** The restored word boundary does not match after an underscore.

**Fix.** Both words also count between underscores.

**Test.** `test_column_that_varies_within_a_meter_is_refused` in tests/reports/test_channel_columns.py
