# tools-9 (0.8.0): `keys update-files` against a rehearsal gave production's files the rehearsal's keys

Found by a model tester. With the directory of a restore with `--allow-running-original`, the command exited with 0 and rewrote the files.

**Cause.** It compared only the device's key, which a rehearsal shares with production.

**Fix.** A rehearsal updates only the files that have its own `fleet_id`.

**Cost.** In a restored cluster, the command reads the audit trail once.

**Test.** `test_rehearsal_updates_only_its_own_files` in tests/deployment/test_provisioning.py.
