# tools-10 (0.8.0): After the first step of a rotation, the cluster directory cannot stop the fleet

A model tester found it. Before any replica had restarted, `rollout set 0` exited with 1 after 31 s.

**Cause.** `begin_rotation` replaces the administrator's certificate at once, and only replica certificates are cross-signed.

**Open.** No fix was attempted. The fix to try is to cross-sign the administrator's new authority, or to keep the old certificate until `--finish`.

**Test.** An expected failure in tests/known_issues/test_certificate_rotation.py.
