# preamble-2: "Suite 4, 12 W Main St" is refused if only the title has a unit

Found by a model tester, as a regression of the fix of heading-4. Release 0.6.0 read it.

**Cause.** The address ends at its first comma. That fix stays, because its bug was a wrong cost. A unit in the header avoids the refusal.

**Test.** `test_other_addresses_are_not_a_power` in tests/reports/test_meter_file.py is expected to fail.

**0.8.0** closes this bug: see [units-without-titles](../../decisions/units-without-titles.md).
