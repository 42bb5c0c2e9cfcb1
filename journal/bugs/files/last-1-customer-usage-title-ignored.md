# last-1: The later title "Customer usage in kW" was ignored

Found by a model tester. The cost was about 1.5 times the correct one. Release 0.6.0 has it, and the fix of preamble-1 brought it back.

**Cause.** Every line that began with "Customer" counted as a name.

**Fix.** A delimiter or a colon must follow the label.

**Test.** `test_later_title_that_begins_with_customer_is_not_a_name` in tests/reports/test_meter_file.py
