# field-12: Fault records were lost at the task limit, or at an exit

Found by a model tester, as a regression of [repeat-2](../agent/repeat-2-blocked-log-blocks-setpoints.md). At `RLIMIT_NPROC`, none of three faults was logged.
With a handler that takes 0.3 s, a normal exit lost the last record.

**Cause.** Only a daemon thread handled the records. They stayed queued if it could not start, and nothing waited for it at the exit.

**Fix.** If no thread can start, the caller handles the records. An `atexit` hook waits up to 10 s for the thread. The tester's script now logs 3 of 3 in both cases.

**Test.** `test_records_are_handled_at_the_task_limit` and `test_records_behind_a_slow_handler_are_written_before_the_exit` in tests/agent/test_blocked_logging.py.

**Cost.** At the task limit, a blocked handler blocks its caller, as in 0.6.0.
