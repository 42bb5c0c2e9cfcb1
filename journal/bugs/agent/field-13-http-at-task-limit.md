# field-13: An HTTP agent at the task limit received no stop

Found by a model tester on a live cluster. At `RLIMIT_NPROC`, `may_act` was still true 30 rounds after `rollout set 0`. 0.6.0 has the bug too.

**Cause.** `HttpTransport` started a thread for each exchange, and dropped the request if it could not. The threads of the listener and the source
also started only with their first call, which raised in the agent's thread.

**Fix.** The transport starts one reserve thread per replica, which runs the exchanges while no other thread can start. `AgentRuntime` starts its callbacks' threads when it is entered.
An exchange in the agent's own thread was rejected without a trial: one hung replica would block it for up to 1,500 s.

**Test.** `test_http_request_is_sent_at_the_task_limit_while_another_replica_hangs` in tests/agent/test_undelivered.py, and `test_first_callbacks_run_at_the_task_limit` in tests/agent/test_callbacks.py.

**Cost.** Up to two idle threads, and over HTTP one more per replica. At the limit, a replica's exchanges run in sequence, and requests beyond 8 queued ones are dropped like lost datagrams.
