# A hung supervisor was not restarted

**Found by** a model's comparison of the product with its requirement that any hung process is restarted.

**How it showed.** The children of a stopped supervisor keep serving, but nothing restarts them if they fail, and its peers get no report from it.

**Cause.** The supervisor monitors every other process, and systemd noticed only its exit.

**Fix.** The supervisor's event loop sends systemd a heartbeat every second. The shipped unit has `Type=notify` and `WatchdogSec=60`. It uses SIGKILL, which also ends
a stopped process, and writes no core dump with the replica's keys.

**Test.** `tests/cluster/test_systemd_watchdog.py` receives the heartbeats of a real supervisor. `systemd-analyze verify` reports no fault in the new settings. The
restart itself was not run under systemd.

**Cost.** The restart ends all of the replica's processes. A replica that runs without the unit is not covered, nor is a supervisor that waits for a hung disk in
another thread.

## The exact rules of 0.8.0

The archiver, the gateway workers, the learner and the admin process send heartbeats to their supervisor. After 5 s without one, `detail` names
the process. After 30 s, or for the learner one round if that is longer, the supervisor kills and restarts it, whatever the state of the other replicas.
Time in which the process waits for a CPU, or the whole replica is paused, does not count. The timeout of a start doubles whenever it expires.
An archiver withholds its heartbeats once one read or write has taken 60 s. Copying and verifying an archive may take any time.
The supervisor sends its own heartbeats to systemd, and the shipped unit restarts the replica after 60 s without one.
`systemctl start` and `restart` return once the replica votes and serves, which needs a quorum. So start the first replica of a stopped cluster with `--no-block`.
After a partition, the supervisor resets etcd's connections through the system call `pidfd_getfd`. If a sandbox or `kernel.yama.ptrace_scope` forbids that, it logs a warning, and recovery takes up to two minutes longer.

A process that fails twice in a row within 15 s of its start, with an error or by a signal, `exits repeatedly` in `detail` until one start has lasted 15 s.
The replica's log has the `exit_code`: -11 is a segmentation fault, and -9 may be the kernel's out-of-memory killer.

The admin process runs the environment only in a child process, so an environment that hangs or crashes cannot block `rollout set 0`.
The metrics port keeps the newest 128 connections, and each TLS port the newest 128 unfinished handshakes.
