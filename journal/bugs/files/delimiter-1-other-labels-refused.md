# delimiter-1: "Address Line 1,WH BAKERY" refused a joined file

Found by a model tester, as a regression of the fix of last-1. Release 0.6.0 read it.

**Cause.** The delimiter had to follow the label directly.

**Fix.** A line number, quotes and spaces may stand between them.

**Still open.** Labels such as "Name of customer" are not recognized. Accepting any words there caused last-1.

**Test.** `test_other_labels_of_a_customer_are_recognized` in tests/reports/test_meter_file.py, whose last case is expected to fail.
