# reading-7: A failing backup is silent

Found by the model tester of the `review` area. It was found by reading.

**Cause.** No metric, alert or failure handler covers the timer. The manual also told operators to copy all of `administrator` after a
rotation, which can replace their receipts.

**Fix.** The manual now names only `administrator/credentials`. The alert is open, and not tried yet.

**Test.** tests/known_issues/test_operator.py, as an expected failure

**Cost.** None yet.
