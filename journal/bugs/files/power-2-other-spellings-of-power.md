# power-2: Other spellings of a power were ignored

Found by a model tester. "Energy in kWh, demand in kilowatts" doubled the cost of half-hourly demand. Release 0.6.0 refused the file.

**Cause.** The fix of [label-3](label-3-power-in-a-title-ignored.md) knew neither "in kilowatts" nor "UNITS,KW".

**Fix.** It knows both.

**Test.** The tests of a power in tests/reports/test_meter_file.py
