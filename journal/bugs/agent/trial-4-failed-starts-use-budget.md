# trial-4: After 60 failed starts, a device did not receive a stop

Found by a model tester on a live cluster at `RLIMIT_NPROC`. The device kept acting on its lease for the 240 s of the run. Release 0.6.0 has the bug too.

**Cause.** `AgentRuntime.__enter__` polled the agent before it started the agent's thread. The poll saved a reservation for a request that was never sent, and each later start counted it against `byte_budget`.

**Fix.** The thread starts first, and waits for the result of the poll. In the tester's script, the stop now arrives within 2 s after 60 and after 150 failed starts.

**Test.** `test_failed_starts_use_none_of_the_byte_budget` in tests/agent/test_callbacks.py.

**Limit.** A failed start releases the runtime's resources ([outlier-5](outlier-5-failed-start-keeps-lock.md)), so a retry needs a new `AgentRuntime`. Release 0.6.0 could enter the same object again.
