# signal-2: A paused C command exited with a stop in its socket

Found by a model tester on a live cluster.

**Cause.** Queued replies were read only if the final wait timed out.

**Fix.** They are read after every such wait, and before a timeout.

**Still open.** SIGTERM before that wait ends the process at once. Deferring it in every poll has not been tried.

**Tests.** `test_fetch_reads_a_stop_that_is_queued_behind_the_last_reply` in tests/c_client/test_retries_in_flight.py, and the expected failure after it.
