# preamble-6: "Customer: Bakery - values shown as KW" is read as kWh

Found by a model tester. So is a later "Channel,1 (kilowatts)". Release 0.6.0 refused both files.

**Cause.** The first counts as a name, and the second as a data row. Searching names refused correct files in caption-4.

**Test.** `test_power_after_a_name_or_a_number_is_refused` in tests/reports/test_meter_file.py is expected to fail.

**0.8.0** closes this bug: see [units-without-titles](../../decisions/units-without-titles.md).
