# caption-1: A tariff "including taxes and levies" was refused

Found by a model tester, as a regression of the second fix of [latency-3](latency-3-note-gives-the-unit.md).

**Cause.** Every line with "levy" and without "price" or "rate" counted as a note.

**Fix.** A line with a word such as "including" or "excluding" before the unit does not.

**Test.** `test_price_unit_in_a_title_is_applied` in tests/config/test_title_units.py
