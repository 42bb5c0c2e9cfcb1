# trial-5: At the task limit, a hung HTTP connection to each replica withholds a stop

Found by a model tester on a live cluster. Four of four devices still acted 150 s after the link had recovered. Without the task limit, the stop arrived within 8 s.
Release 0.6.0 received none within 150 s at the limit, even without a hung connection.

**Cause.** While no thread can start, `HttpTransport` has one reserve thread for each replica. It waits up to `MAX_ROUND_TRIP_SECONDS`, which is 1,500, for its connection.

**Still open.** No fix was tried. A shorter timeout would lose the replies of slow links, and concurrent exchanges in one thread need non-blocking sockets.

**Test.** `test_hung_http_connection_does_not_block_the_next_request_at_the_task_limit` in tests/known_issues/test_clients.py is expected to fail.
