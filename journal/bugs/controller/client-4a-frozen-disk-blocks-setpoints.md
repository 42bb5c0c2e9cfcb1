# client-4a: A frozen disk blocks `choose_setpoint`

Found by reading, during the fix of client-4. While a write blocked, the call did not return, so not even an override was applied.

**Cause.** The controller wrote its log and state in the caller's thread.

**Fix.** Each write runs in a thread, for which the caller waits at most 10 s. While it blocks, calls report `STORAGE` and keep the latest version of each document in memory. The first call after the recovery saves them.

**Test.** `test_blocked_write_does_not_block_the_setpoints` in tests/agent/test_controller_state.py. It blocks the write function; no real file system was frozen.

**Cost.** One thread start for each write. A restart before that first call loses the unsaved hours, as on a full disk. The constructor still accesses the disk in its caller's thread.
