# title-1: The kWh of a total became the unit of readings in kW

Found by a model tester. "Average power in W" above "Total in kWh: 23150" made `cost` 2,000 times too large. Release 0.6.0 refused the file.

**Cause.** A doubtful phrase with the factor 1 satisfied the need for an energy unit.

**Fix.** See [title-4](title-4-note-discards-the-unit.md).

**Test.** tests/config/test_title_units.py
