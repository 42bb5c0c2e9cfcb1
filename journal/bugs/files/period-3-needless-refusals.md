# period-3: Some titles and footers are refused needlessly

Found by a model tester. Release 0.6.0 read "Tariff for Oak Ct. ($/kWh)", and a meter file with the footer "Peak demand (kW): 4.2".

**Cause.** A doubtful unit must agree with that of the rows, or of the first table ([title-4](title-4-note-discards-the-unit.md)).

**Still open.** Narrowing the patterns gave wrong answers in title-3 and period-1. Setting `price_unit`, or deleting the line, avoids the refusal.

**Test.** `test_street_in_a_title_is_not_a_subunit` in tests/known_issues/test_operator.py is expected to fail.

**0.8.0** closes this bug: see [units-without-titles](../../decisions/units-without-titles.md).
