# reading-4: A rollout's receipt could be missing, or hold another command's shares

Found by the model tester of the `review` area. It was found by reading, and reproduced in the test.

**Cause.** The client read the rollout again after its write.

**Fix.** `WriteResult` returns the committed body. With a replica of 0.6.0, the client reads the entry by its index.

**Test.** tests/server/test_receipts.py::test_repeated_changes_keep_their_order_and_times

**Cost.** None.
