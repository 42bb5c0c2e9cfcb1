# outlier-5: A failed start kept the state directory locked

Found by a model tester at `RLIMIT_NPROC`. After `__enter__` had raised, a new `AgentRuntime` failed with "in use by another agent". Since [field-13](field-13-http-at-task-limit.md), a start also needed more threads.

**Cause.** Python does not call `__exit__` after a failed `__enter__`. The callbacks' threads started even without a source or a listener.

**Fix.** A failed `__enter__` releases everything, and a failed `HttpTransport` ends the reserve threads that it started. Only a source or a listener that exists gets threads.

**Test.** `test_failed_start_releases_the_state_directory_and_its_threads` and `test_runtime_without_source_and_listener_needs_one_thread` in tests/agent/test_callbacks.py.

**Still open.** Python's `logging.shutdown` waits for the lock of a handler that stays blocked, so the process does not exit. No fix was tried: the handler and that hook belong to the firmware.
`test_blocked_log_handler_does_not_block_the_exit` in tests/known_issues/test_clients.py is expected to fail.
