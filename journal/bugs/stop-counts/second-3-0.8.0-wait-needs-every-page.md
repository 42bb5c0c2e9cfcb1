# second-3 (0.8.0): A wait after a revocation of several pages can fail although its share has stopped

A model tester found it in the fix of second-2: with 208 of 210 stopped, `rollout show --wait` printed "10 of 12" and exited with 1.

**Cause.** The log does not say which revocations are one command, so earlier pages count only against the wait.

**Open.** The fix stays, because the false success was worse. The fix to try is a command's ID in each `Revocation`.

**Test.** An expected failure in tests/known_issues/test_revocation_wait.py.
