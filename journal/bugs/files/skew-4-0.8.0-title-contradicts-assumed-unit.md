# skew-4 and preamble-6 (0.8.0): A title's unit was ignored

Recorded as limits of [units-without-titles](../../decisions/units-without-titles.md), and listed by a model reviewer. Prices of 0.5 and 1.5 under "Prices in $/MWh" were read per kWh. Joined meter tables under "Unit,kWh" and "Unit,Wh" both got the option's unit.

**Cause.** Text outside the table had no effect at all, even where the table stated no unit.

**Fix.** Units now follow the rule for zones: such text supplies nothing, but it can refuse a guess. A tariff with no energy unit is refused if the text names MWh. Meter tables with no unit are refused if a later title states another unit than the first. A quantity such as "Peak,3 kW" states none.
The first version compared lines that differed only in a unit. A model tester passed it with two customers' names, and had it refuse "W Smith" and "MJ Smith".
The second pooled the units of all lines, which missed `kW` against `W`, and refused one table with a total in its footer. Both comparisons now apply, only to files that repeat their header, and not to names, addresses or totals.

**Limit.** Prices below 2 under "Prices in cents/kWh" are still read in the currency. Real tariffs in cents are above that.

**Cost.** A tariff per kWh without a unit, whose title mentions MWh for another reason, needs `price_unit`.

**Tests.** `test_low_prices_beside_a_text_with_mwh_need_their_unit` and `test_joined_meter_tables_whose_titles_have_different_units_are_refused` in tests/config/test_titles.py.
