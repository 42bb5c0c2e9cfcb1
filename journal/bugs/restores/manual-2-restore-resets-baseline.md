# manual-2: A restore erased the learner's baseline

Found by a model tester. A backup's version was 1.5 times the tolerance below the trusted one. After a restore, 60 versions passed without a rollback.
A second automatic rollback also no longer waited for an operator.

**Cause.** The restore wrote an empty optimizer state, because the learner assumed consecutive version numbers.

**Fix.** It keeps the state, or that of a planned rollback, unless it repeats an operator's rollback. Optimizer state 6 adds the restore's version and the safe version's age.
Only a restored cluster writes it, and that already needs this release on every host.

**Test.** tests/learning/test_restored_state.py

**Cost.** 13 bytes in each version after a restore. A restore no longer resets the step size.
