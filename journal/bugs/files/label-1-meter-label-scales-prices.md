# label-1: "Consumption in MWh" scaled the prices of a tariff

Found by a model tester. `cost` was 1,000 times too small. Release 0.6.0 read the file correctly.

**Cause.** Tariffs and meter files shared the labels of [title-4](title-4-note-discards-the-unit.md).

**Fix.** Each has its own labels, so the file is refused until `price_unit` is set.

**Test.** tests/config/test_title_units.py
