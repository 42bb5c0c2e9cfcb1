# period-4: "UNIT RATE (P INC VAT/KWH)" was read as pounds

Found by a model tester. Release 0.6.0 has it too.

**Cause.** One or two capitals never counted as a subunit.

**Fix.** They count after an opening bracket, and the file needs `price_unit`.

**Test.** tests/config/test_title_units.py
