# period-1: "Unit of measure,kW" was ignored

Found by a model tester. Below "Usage in kWh", it doubled the cost. It was a regression of the fix of [power-1](power-1-customer-power-refuses-joined-tables.md).

**Cause.** A power counted only after a few words.

**Fix.** Every "kW" counts again, unless it follows a number.

**Test.** `test_power_in_the_title_is_not_read_as_energy` in tests/reports/test_meter_file.py
