# recheck-1: Large meters that were excluded before a pilot return to its groups

Found by the model tester of the `recheck` area. With 4 hospitals and 300 homes, a saving of 2.40 kWh became `inconclusive` (-72 to +54).
Release 0.6.0 reported `lower`.

**Cause.** The fix of savings-1 takes a small exclusion, or one with more acting devices than its share, for attrition.

**Fix.** Open, and not tried yet. That fix stays, because its bug gave a confident wrong verdict, and this interval covers the truth. A
batch in which no device acted, or one that a label from the enrolment selected, could count as an exclusion.

**Test.** tests/known_issues/test_savings.py, as an expected failure

**Cost.** None yet.
