# An enrolment file lost labels

The model testers of the `tools` and `reports` areas noted these by reading, and the tests below reproduced them. A truncated row removed an enrolled device's last
labels, a column without a header was dropped, and a header with a decomposed accent became `re_gion`.

**Cause.** The reader padded short rows with empty cells, enrolment ignored unnamed columns, and a combining mark is not a word character.

**Fix.** A row that ends before a label that the device has is refused. So is an unnamed column, unless it has only whole numbers. Headers are composed (NFC) first.

**Test.** tests/server/test_enrolment_file.py

**Cost.** Such a header now gives another label key, and the old label stays until it is removed. A cut within the last cell cannot be detected.
