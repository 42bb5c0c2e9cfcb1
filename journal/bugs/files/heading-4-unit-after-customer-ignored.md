# heading-4: A unit after the customer's name was ignored

Found by a model tester, as a regression of the fix of [caption-4](caption-4-name-or-address-refused.md). It doubled the cost.

**Cause.** The whole line of a name was skipped.

**Fix.** Only the text up to the next delimiter is.

**Test.** `test_power_in_a_later_title_needs_the_unit_of_the_rows` in tests/reports/test_meter_file.py
