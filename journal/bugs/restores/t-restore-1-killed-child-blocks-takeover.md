# t-restore-1: A takeover hangs if a child is killed while it sends a result

Found by a model tester before the release of 0.9.0, in 5 of 6 aimed kills. Two quick interrupts also left the command waiting.

**Cause.** The children of a `ProcessPoolExecutor` share one pipe. The parent waited for the rest of a message, and never got EOF.
The device table and the key history had a timeout, but kept the blocked thread and the other children.

**Fix.** All three, and the learner's simulator, use `fleetgrad.process_pool`, in which each child has its own socket pair, and each read and write has a timeout.

**Test.** tests/test_process_pool.py::test_child_that_is_killed_within_a_result_fails_the_call

**Cost.** One thread for each child. A restore fails, before its fence, if a child is silent for 300 s.
