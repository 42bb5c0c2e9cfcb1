# skew-4: More units in titles were ignored or misapplied

Found by a model tester. "Unit rates (p/unit)", "Preise in ct pro kWh" and "Hinta snt/kWh" made `cost` 100 times too large, and "Feed-in tariff (c/kWh): N/A" 100 times too small. Release 0.6.0 has it too.

**Cause.** The pattern needed "/" or "per" before the energy unit, and knew few subunits.

**Fix.** It knows more words for "per" and for cents. An "MWh" outside a known phrase, and the unit of a feed-in tariff or an export rate, need the rows' own unit.

**Still open.** An unknown word before "/kWh", such as "fils", counts as a currency, so `cost` is in that unit. Refusing every unknown word would refuse "kr/kWh" and "Price per kWh", which 0.6.0 reads correctly.
`test_unknown_subunit_in_a_title_is_refused` in tests/known_issues/test_operator.py is expected to fail.

**Test.** tests/config/test_title_units.py
