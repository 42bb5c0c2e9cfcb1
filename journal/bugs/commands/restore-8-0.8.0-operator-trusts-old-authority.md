# restore-8 (0.8.0): An operator who is added during a rotation accepts old replica certificates

A model tester found it. After the rotation, that operator's `rollout set 0` went to a server with a replica's old certificate.

**Cause.** `operators add` copies all trusted authorities, and `--finish` updates only the cluster directory.

**Fix.** An operator gets only the newest authority.

**Cost.** `operators add` is refused while a replica presents its old certificate. Since the fix of tools-10, that replica could serve the addition, and its restart would invalidate the operator.

**Test.** tests/deployment/test_rotation_handshakes.py.
