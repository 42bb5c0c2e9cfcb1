# reading-6: A rollback must fit one entry

Found by the model tester of the `review` area. It was found by reading.

**Cause.** That of [scale-2](scale-2-large-rollback.md).

**Fix.** Open.

**Test.** tests/known_issues/test_operator.py, as an expected failure

**Cost.** None yet.
