# load-6: A stream of quarantines starved an overdue round

Found by a model tester. After a partition of 15 s, with 11 single-device quarantines a second, a round committed 52 s late, and 11 s late without them.

**Cause.** The fix of core-7 exempted every stop from the round's recurring priority, and each write discards a computed step.

**Fix.** Only pauses and shares of 0 are exempt. In one run of the script, the round was 7.9 s late with 577 quarantines, and 12.8 s late without.

**Test.** tests/server/test_operator_writes.py::test_overdue_round_regains_priority_over_quarantines_and_revocations

**Cost.** While no learner closes rounds, a quarantine or a revocation waits for up to 3 s, and so does a stop that is queued behind it.
