# clients-2 (0.8.0): a C device whose disk blocks never stops

- **Found by** a model tester, who made `fsync` block.
- **Symptom:** no request in the 314 s after a stop, and `state/permission` stayed.
- **Cause:** the daemon has one thread, and saves its counter before each poll.
- **Fix:** a watchdog thread deletes the permission's target on the tmpfs once the daemon has been busy for 30 to 35 s, as the Python agent suspends its lease.
  It is disarmed while the daemon waits for the network or for DNS. A signal handler was rejected, because it does not run during an uninterruptible write.
- **Cost:** one thread. Without a runtime directory the permission is a regular file, and the watchdog cannot end it.
- **Test:** `test_blocked_write_ends_the_permission` in `tests/c_client/test_daemon.py`.

## Without a runtime directory

We had assumed that a blocked disk cannot delete the regular file. But a deletion is visible without an `fsync`, so the watchdog now also deletes `state/permission`, after the target. The test has both cases.

If the file system blocks deletions too, no fix is possible: firmware reads the permission only from that file system, between commands and with no other shared storage.
A link to a descriptor in `/proc` was rejected, because it ends with the on-demand daemon, and another process can have its PID after a reboot.
