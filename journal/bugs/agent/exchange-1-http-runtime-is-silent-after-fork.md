# exchange-1: An HTTP runtime that was entered after a fork sent nothing

Found by a model tester on a live cluster, as a regression of trial-5. Firmware constructed `AgentRuntime`, forked, and entered it in the child. The device kept acting after a stop.

**Cause.** `HttpClient` started its thread in the constructor, and a child process inherits no thread.

**Fix.** The event loop and its thread start when the runtime is entered, like the other threads. Without a runtime, the first request starts them.
In the tester's script, both forked HTTP devices now stop within 0.1 s.

**Test.** `test_runtime_that_is_entered_after_a_fork_sends_requests` in tests/agent/test_http_transport.py. The two tests that use a transport at the task limit now call `start_threads`,
and `test_runtime_starts_the_http_thread_before_the_first_request` checks that the runtime does.
