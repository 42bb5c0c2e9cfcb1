# members-2 (0.8.0): A delayed `operators add` undoes a later `operators revoke`

A model tester delayed the addition with a proxy. The revocation exited with 0, and the operator was active afterwards.

**Cause.** Revoking a revoked name commits no entry, so the addition finds no conflict.

**Open.** No fix was attempted. The fix to try is to commit that entry anyway, and to compare the names of a conflict without letter case.

**Test.** An expected failure in tests/known_issues/test_operator_commands.py.
