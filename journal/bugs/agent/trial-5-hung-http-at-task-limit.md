# trial-5: At the task limit, a hung HTTP connection to each replica withholds a stop

Found by a model tester on a live cluster. Four of four devices still acted 150 s after the link had recovered. Without the task limit, the stop arrived within 8 s.
Release 0.6.0 received none within 150 s at the limit, even without a hung connection.

**Cause.** While no thread can start, `HttpTransport` had one reserve thread for each replica. It waited up to `MAX_ROUND_TRIP_SECONDS`, which is 1,500, for its connection.

**Fix.** One thread, which starts with the transport, runs all exchanges on non-blocking sockets with asyncio. The threads per exchange and the reserve threads of [field-13](field-13-http-at-task-limit.md) are gone.
`http.client` still parses the response, so a proxy may frame it as before. A shorter timeout was rejected without a trial: it would lose the replies of slow links.

On a live cluster at `RLIMIT_NPROC`, with a hung connection to each replica, the stop arrived after 0.7 s. Before the fix, none arrived within 120 s of reaching the limit.

**Test.** `test_hung_connections_block_no_request_and_lose_no_late_reply_at_the_task_limit` in tests/agent/test_http_transport.py.

**Cost.** Importing asyncio raised an `Actor`'s peak memory from 66.8 to 69.3 MB, so only an agent over HTTP imports it. Closing the transport cancels the exchanges in flight.
The loop holds three file descriptors. On loopback, the transport completes 2,340 to 2,520 exchanges a second, against 830 to 1,100 before (three runs each).
