# signal-1: As PID 1, a C `fetch` sent requests in a loop after SIGTERM

Found by a model tester, as a regression of the fix of marker-2.

**Cause.** The kernel discards `raise(SIGTERM)` for PID 1.

**Fix.** The handler then exits with the signal's status.

**Test.** `test_sigterm_ends_a_command_with_pid_1` in tests/c_client/test_retries_in_flight.py
