# members-2 (0.8.0): A delayed `operators add` undoes a later `operators revoke`

A model tester delayed the addition with a proxy. The revocation exited with 0, and the operator was active afterwards.

**Cause.** Revoking a revoked name commits no entry, so the addition finds no conflict.

**Fix.** A repeated revocation is an entry too, and the conflict ignores letter case.

**Test.** `test_delayed_addition_does_not_undo_the_revocation_of_a_revoked_operator` in tests/server/test_operators.py.
