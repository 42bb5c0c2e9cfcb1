# marker-1: A paused C `fetch` ignored a stop in its socket

Found by a model tester of the fix of [counter-2](../stop-counts/counter-2-retries-hide-c-device.md), on a live cluster with 5 s of delay each way.
A `fetch` was paused for 34 s while it waited for the reply to its last retry. It then printed a lease, although a stop or a rollback had reached its socket.

**Cause.** `receive_reply` does not poll after `end_time`, so only the first queued datagram was read.

**Fix.** If `wait_for_last_reply` ends without its reply or a stop, it applies the queued replies to the lease, from at most 4,096 polls without a timeout. `submit` uses the same function.
In the tester's script the paused fetches now obey the stop and the rollback.

**Test.** `test_fetch_reads_the_queued_replies_when_its_wait_ends` in tests/c_client/test_retries_in_flight.py.
