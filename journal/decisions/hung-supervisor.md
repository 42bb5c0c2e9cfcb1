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
