# listing-2: More spellings of a unit in a title were ignored

Found by a model tester. Below "Usage in kWh", "Unit of measure,KW" or "Channel 1 kW" doubled the cost of half-hourly readings, and 0.6.0 refused the file.
As in 0.6.0, "UNIT RATE P INC VAT/KWH" and "(pence / Day 07:00-23:00)" were read as pounds.

**Cause.** The patterns of [period-1](period-1-unlabelled-power-ignored.md) and [period-4](period-4-capital-p-ignored.md) left out spellings that are also names or amounts.

**Fix.** A title supplies a meter's unit only if every word for an energy or a power in it gives the same factor.
In a tariff, capitals before a word such as "inc" count as a subunit, and a time is not the amount of a standing charge.

**Tests.** `test_any_power_in_a_title_needs_the_unit_of_the_rows` and the test after it in tests/reports/test_meter_file.py, and tests/config/test_title_units.py.
The earlier expected failure had hourly readings, for which kW and kWh agree, so no correct fix could pass it. It now has half-hourly ones.

**Cost.** "Solar 5 kW" in the title refuses a file whose header has no unit. The first form of the fix caused caption-2 and caption-4, and missed caption-3.
