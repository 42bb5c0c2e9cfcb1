# count-3: the unit of another charge in a title scaled every price

Found by a model tester, as a regression of [manual-3](manual-3-ignored-file-statements.md)'s fix. "Standing charge (pence per day): 45" made `cost` 100 times too small.

**Cause.** Every unit in a title was applied to the rows.

**Fix.** A unit per day, month or year is ignored. The unit of an amount in the title yields to the rows' own. If they have none and it would scale them, the file is refused.

**Test.** `test_unit_of_another_amount_is_not_applied` in tests/config/test_title_units.py
