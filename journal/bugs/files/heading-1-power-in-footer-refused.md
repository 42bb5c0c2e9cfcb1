# heading-1: A power in a footer refuses a file whose unit is only in its title

Found by a model tester, as a regression of the fix of [caption-3](caption-3-power-in-later-title.md). Release 0.6.0 read "Consumption / kWh" with the footer "Peak demand 4.2 kW".

**Cause.** Every power in a later line counts, because "Channel 1 kW" has the form of an amount too.

**Why it stays.** Ignoring a power after a number gave the wrong costs of listing-2 and caption-3. The error names the line, and a unit in the header avoids it.

**Test.** `test_power_in_a_footer_is_not_the_unit_of_a_table` in tests/reports/test_meter_file.py is expected to fail.

**0.8.0** closes this bug: see [units-without-titles](../../decisions/units-without-titles.md).
