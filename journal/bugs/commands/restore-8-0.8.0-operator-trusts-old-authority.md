# restore-8 (0.8.0): An operator who is added during a rotation accepts old replica certificates

A model tester found it. After the rotation, that operator's `rollout set 0` went to a server with a replica's old certificate.

**Cause.** `operators add` copies all trusted authorities, and `--finish` updates only the cluster directory.

**Open.** No fix was attempted. The fix to try is to give an operator only the newest authority.

**Test.** An expected failure in tests/known_issues/test_certificate_rotation.py.
