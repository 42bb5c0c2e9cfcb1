# median-3: The unit of an amount that resembled a date scaled every price

Found by a model tester. "Price cap ($/MWh): 2000" and "Feed-in tariff (c/kWh): 5-10", "5.5/3.3" or "5 minimum" gave the rows their unit. Release 0.6.0 has it too.

**Cause.** These numbers passed for a year, a date or a duration.

**Fix.** A number directly after the unit's colon is an amount, unless it is a year. Years begin at 2010, and a duration needs a whole word.

**Test.** `test_unit_of_another_amount_is_not_applied` in tests/config/test_title_units.py
