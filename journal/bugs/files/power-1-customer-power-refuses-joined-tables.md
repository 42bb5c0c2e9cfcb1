# power-1: "Solar 5 kW" in a later table refused the file

Found by a model tester. It was a regression of the fix of [label-3](label-3-power-in-a-title-ignored.md).

**Cause.** Every "kW" or "MW" counted as the statement of a unit.

**Fix.** It counts only after "in", "unit", "UOM" or a bracket.

**Test.** The tests of a power in tests/reports/test_meter_file.py
