# recheck-3: A few raised homes make a report `unreliable`

Found by the model tester of the `recheck` area. A share of 1 for 2% of the homes did so, where release 0.6.0 rightly reported `lower`.

**Cause.** 20fa226 lowered the limit on the control group's acting time from 5% to 1%, against a wrong verdict from large meters. The limit
counts hours, not energy.

**Fix.** Open, and not tried yet. The time could be weighted by each meter's energy.

**Test.** tests/known_issues/test_savings.py, as an expected failure

**Cost.** None yet.
