# skew-2: A title's unit was dropped if a date followed it

Found by a model tester, as a regression of the fixes of [tally-1](tally-1-unit-of-a-standing-charge.md) and [median-3](median-3-amount-resembles-a-date.md).
"Unit rates (p/kWh): 01/07/2027 - 30/09/2027" with a `currency` column of GBP made `cost` 100 times too large. Release 0.6.0 refused the file.

**Cause.** A unit that might belong to another amount was discarded whenever anything else stated a unit. Each wrong guess about a number was therefore a wrong answer.

**Fix.** A unit is discarded only if one number stands next to it, or if the header or the setting has the column's complete unit. Any other doubtful unit must agree with the other statements.
Dates, durations, percentages and codes are removed before the search for a number.

**Cost.** Some titles that 0.6.0 read, such as "Unit rates (p/kWh) Economy 7", are refused until `price_unit` is set.

**Test.** `test_title_unit_before_a_number_must_agree_with_other_statements` in tests/config/test_title_units.py
