# preamble-4: "Tariff C incl. VAT in EUR/kWh" is refused if only the title has a unit

Found by a model tester, as a regression of the fix of heading-3. Release 0.6.0 read it.

**Cause.** A currency's name does not end the qualifier. That fix stays, because its bug was a wrong cost. A unit in the header avoids the refusal.

**Test.** `test_included_tax_in_a_title_is_not_another_amount` in tests/known_issues/test_operator.py is expected to fail.

**0.8.0** closes this bug: see [units-without-titles](../../decisions/units-without-titles.md).
