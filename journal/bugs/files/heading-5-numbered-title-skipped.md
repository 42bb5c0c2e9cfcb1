# heading-5: The later title "Channel,1 (kW)" was skipped

Found by a model tester. The cost was 1.59 times the correct one. Release 0.6.0 refused the file.

**Cause.** A line whose time cell began with a digit counted as a data row.

**Fix.** It counts as a title if that cell has a unit, and the header has none.

**Test.** `test_power_in_a_later_title_needs_the_unit_of_the_rows` in tests/reports/test_meter_file.py
