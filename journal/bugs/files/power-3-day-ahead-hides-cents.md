# power-3: "Prices in cents / Day-ahead market" was read as dollars

Found by a model tester. Release 0.6.0 read it correctly.

**Cause.** The fix of [label-2](label-2-quarter-hour-hides-cents.md) listed the words after which a period is none.

**Fix.** Cents per period are ignored only if a number follows directly. Otherwise the file needs `price_unit`.

**Test.** tests/config/test_title_units.py
