# restore-9: A quarantined submission was reported as `inactive_block`

Found by the model tester of the `restore` area. The fix of tools-6 caused it.

**Cause.** The round could not tell why the gradients were empty.

**Fix.** The candidate carries a flag, and the outcome is `filtered`.

**Test.** tests/coordinator/test_device_changes.py

**Cost.** None.
