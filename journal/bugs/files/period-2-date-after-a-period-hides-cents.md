# period-2: "Prices in cents / Quarter 4 2028" was read as dollars

Found by a model tester. Release 0.6.0 read it correctly.

**Cause.** The 4 passed for the amount of a standing charge, after [power-3](power-3-day-ahead-hides-cents.md).

**Fix.** Only cents per period in brackets, without a price label, are ignored. Other files need `price_unit`.

**Test.** tests/config/test_title_units.py
