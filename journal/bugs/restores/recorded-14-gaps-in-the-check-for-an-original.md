# recorded-14: the check for a running original had gaps

**Found by** the project's earlier work.

**How it showed.** By reading: a backup of 0.4.0 names no replica, and after two rotations the backup's authority verifies none.

**Cause.** The only evidence was `source.json`.

**Fix.** That of [operator-8](operator-8-survivor-restore-while-running.md). Any certificate counts, except at an old loopback port, which an unrelated local cluster may have
taken. The item's undetectable disk rollbacks are outside the fault model, and remain.

**Test.** `tests/cluster/test_running_original.py`, cases `hosts` and `rotated_source`.

**Cost.** An unrelated TLS server at one of these addresses needs `--allow-running-original`.
