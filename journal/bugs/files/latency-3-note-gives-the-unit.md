# latency-3: A note in a title gave the rows their unit

Found by a model tester, as a regression of the fix of [skew-4](skew-4-unknown-title-units.md). "Climate Change Levy (p/unit) not included" made `cost` 100 times too small, and "Consumption (Wh) - billed as kWh" made energy 1,000 times too large.

**Cause.** Each newly recognized phrase applied to the rows by default, and "(Wh)" was not recognized.

**Fix.** Those phrases apply only directly after a label such as "Prices" or "Unit rates". Elsewhere they, and any "Wh", need the rows' own unit.

The same holds for the unit of a levy, surcharge or rebate whose line has no such label, and for one directly before "not included" or "excluded".

**Still open.** As in 0.6.0, any other note with "/kWh" and no number, such as "Green premium (p/kWh) on request", applies if the file states no other unit. Unlike 0.6.0, that includes "mills" and "megawatt-hour". Requiring a known label there would refuse
titles that 0.6.0 reads correctly, such as "RRP ($/MWh)". `test_note_in_a_title_does_not_scale_the_prices` in tests/known_issues/test_operator.py is expected to fail.

**Test.** tests/config/test_title_units.py
