# title-2: "Contract volumes are in MWh" scaled the prices

Found by a model tester, as the remainder of [latency-3](latency-3-note-gives-the-unit.md). `cost` was 1,000 times too small. Release 0.6.0 read the file correctly.

**Cause.** Only some of the newly recognized phrases needed a label.

**Fix.** See [title-4](title-4-note-discards-the-unit.md).

**Test.** tests/config/test_title_units.py
