# latency-2: A currency column discarded the title's pence

Found by a model tester, as the remainder of [skew-2](skew-2-title-unit-dropped.md). "Economy 7 (p/kWh)" with a `currency` of GBP made `cost` 100 times too large. Release 0.6.0 refused the file.

**Cause.** The 7 passed for an amount, and the currency for a statement that the prices are not in pence.

**Fix.** A cell without an energy unit no longer discards a title's unit.

**Test.** tests/config/test_title_units.py
