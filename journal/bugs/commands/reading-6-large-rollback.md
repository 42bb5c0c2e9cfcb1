# reading-6: A rollback had to fit one entry

Found by the model tester of the `review` area. It was found by reading.

**Cause.** That of [scale-2](scale-2-large-rollback.md).

**Fix.** The same, also for automatic rollbacks.

**Test.** tests/server/test_large_rollback.py

**Cost.** That of scale-2.
