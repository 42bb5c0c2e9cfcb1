# repeat-1: `choose_setpoint` raised if no thread could start

Found by a model tester, as a regression of client-4a. At `RLIMIT_NPROC`, not even an override applied.

**Cause.** Each write started a thread, and nothing caught the `RuntimeError`.

**Fix.** The write then runs in the caller's thread.

**Test.** tests/agent/test_controller_state.py::test_override_is_applied_and_saved_if_no_thread_can_start

**Cost.** At the task limit, a write to a frozen disk has no timeout.
