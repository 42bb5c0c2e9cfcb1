# service-ro-1: With a read-only `state`, the C service could not start, and the device missed a stop

Found by a model tester. The service exited at each start, while `fetch` still granted the permission. On 3 of 3 devices, it remained 330 s after a stop.

**Cause.** The service treated an unusable state and a missing socket as fatal. `fetch` only warns.

**Fix.** The service runs in memory, and listens in a subdirectory of the runtime directory, named after the device and inode numbers of `state`.
Its restart loop used to end a passing failure. So it now exits once the lock file is writable, or, if another file failed, at the first submit after 300 s.
Without that delay, firmware that repeats a failing submit could keep the service from polling.

**Limits.** It exited if neither directory took a socket, and a command of another user did not find it: see service-ro-2.

**Tests.** `test_persistent_daemon_receives_a_stop_with_an_unusable_state` and `test_persistent_daemon_exits_once_its_state_is_writable` in tests/c_client/test_daemon.py. The exit after 300 s has no test.
