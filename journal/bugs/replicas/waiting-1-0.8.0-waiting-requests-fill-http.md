# waiting-1 (0.8.0): Requests that wait for their outcomes kept every stop from HTTP devices

A model tester let 5,400 devices each hold four requests with `WAITS_FOR_OUTCOME` on every replica. None of 60 polls of other devices was answered, while `cluster status` said `serving`.

**Cause.** At its connection limit, a worker closed only idle connections. A waiting exchange lasts for up to four windows.

**Fix.** The worker closes the connection that has been idle or waiting longest. An exchange must be over 5 s old: younger ones are ordinary requests in an overload, and 503 sends the device to another replica.
The first version preferred any idle connection, so each new one evicted the one before it, and 24 of 60 polls still failed.
A limit on the gateway's waiting exchanges was the alternative. It would have to know the listener's limit, which depends on `RLIMIT_NOFILE`.

**Test.** `test_connection_limit_evicts_the_exchange_that_has_waited_longest` in tests/server/test_transports.py.
