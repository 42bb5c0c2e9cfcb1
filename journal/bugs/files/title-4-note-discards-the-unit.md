# title-4: A note discarded the title's real unit

Found by a model tester, as the remainder of [latency-2](latency-2-currency-column-discards-subunit.md). "Economy 7 (p/kWh)" above "Divide by 100 for £/kWh" made `cost` 100 times too large. Release 0.6.0 refused the file.

**Cause.** This is the common cause of median-2, skew-2, latency-1 to latency-3 and title-1 to title-4: a guess about free text could select or discard a unit. Each fix only moved the wrong guesses.

**Fix.** A doubtful unit is never applied or discarded by the title. It must equal the rows' unit, unless the header, the setting or a cell states a complete one. A wrong guess there now gives a refusal.
Only "in cents", "in pence", units per energy, and those directly after a label such as "Prices", can apply.

**Cost.** "Prices in cents/kWh" above "Renewable credit: 2 $/MWh" is refused again, as in 0.6.0, until `price_unit` is set. Its test now asserts both.

**Test.** tests/config/test_title_units.py
