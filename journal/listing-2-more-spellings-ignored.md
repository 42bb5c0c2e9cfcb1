# listing-2: More spellings of a unit in a title are ignored (open)

Found by a model tester. Below "Usage in kWh", "Unit of measure,KW" or "Channel 1 kW" doubles the cost of half-hourly readings, and 0.6.0 refused the file.
As in 0.6.0, "UNIT RATE P INC VAT/KWH" is read as pounds.

**Cause.** The patterns of [period-1](period-1-unlabelled-power-ignored.md) and [period-4](period-4-capital-p-ignored.md) leave out spellings that are also names or amounts.

**Fix to try.** Let a title supply a meter's unit only if it has no other word for an energy or a power.

**Test.** `test_any_power_in_a_title_needs_the_unit_of_the_rows` in tests/reports/test_meter_file.py is expected to fail.
