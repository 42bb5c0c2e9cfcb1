# variant-4: An old copy passes for the moved receipts directory

Found by the model tester of the `variant` area. The restore exited with 0, and a revoked device acted.

**Cause.** The fix of restore-4 recognizes the directory by one receipt, which every later copy has too. Without a receipt at the backup,
nothing is checked.

**Fix.** Open. Refusing whenever the directory is absent is untried; it would also refuse every restore on another machine.

**Test.** tests/known_issues/test_operator.py, as an expected failure

**Cost.** None yet.
