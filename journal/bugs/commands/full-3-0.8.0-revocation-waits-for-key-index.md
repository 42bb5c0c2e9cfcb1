# full-3 (0.8.0): After a restore, no device could be revoked for over a minute

Found by a model tester. With 11,236,000 devices, `agents revoke NAME` failed with `the index of the public keys is catching up` for 69 s.

**Cause.** A revocation used that index to find keys that releases before 0.5.0 let devices share.

**Fix.** Only a log that began before 0.5.0 is searched, and in the archive itself.

**Cost.** In such a cluster, each revocation scans the agents table.

**Test.** `test_stop_commits_while_every_other_dependency_is_blocked` in tests/server/test_stop_isolation.py holds the index's lock. tests/server/test_admin_logic.py covers shared keys.
