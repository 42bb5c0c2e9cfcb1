# title-5: A title refused a meter file whose column stated the unit

Found by a model tester, as a regression of the fixes of [latency-2](latency-2-currency-column-discards-subunit.md) and [latency-3](latency-3-note-gives-the-unit.md).
A `unit` column of kW below a total in kWh was refused, and so was "Customer,WH Smith".

**Cause.** A meter's unit never counted as complete, because its table of units has a second dimension for words that do not scale.

**Fix.** A complete unit needs only the energy, and for a price the currency.

**Cost.** "Tariff EA025 (c/kWh)" still needs `price_unit`, because its number may be an amount.

**Test.** `test_total_in_the_title_does_not_conflict_with_the_unit_in_the_header` in tests/reports/test_meter_file.py
