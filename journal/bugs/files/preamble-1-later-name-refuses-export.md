# preamble-1: A customer "WH BAKERY" refused a joined export

Found by a model tester. Release 0.6.0 read the file.

**Cause.** A later name or address counted as the statement of a unit.

**Fix.** It does not if the header, a column or the format has the unit.

**Test.** `test_later_name_or_address_does_not_contradict_the_unit_of_the_header` in tests/reports/test_meter_file.py
