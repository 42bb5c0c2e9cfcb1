# tools-10 (0.8.0): After the first step of a rotation, the cluster directory cannot stop the fleet

A model tester found it. Before any replica had restarted, `rollout set 0` exited with 1 after 31 s.

**Cause.** `begin_rotation` replaces the administrator's certificate at once, and only replica certificates are cross-signed.

**Fix.** Until `--finish`, the administrator presents a chain that links its new authority to each earlier one. The new authority keeps the old one's name, by which a running replica, also of 0.8.0, identifies the administrator.
With a new name, such a replica would answer 403, and the command would not try another. A restarted replica trusts only the new key, so revocation is as early as before.

**Test.** tests/deployment/test_rotation_handshakes.py, and the live rotation in tests/cluster/test_certificate_rotation.py.
