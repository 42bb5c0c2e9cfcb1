# core-7: Operators' writes starved an overdue round

Found by the model tester of the `core` area. With 18 to 28 writes a second, no version was committed for 22 s, and once for over 40 s.

**Cause.** A round had priority only for its first 3 s, and each write discards a computed step.

**Fix.** The priority recurs every 6 s while the round is overdue. Stops are exempt from the repetitions.

**Test.** tests/server/test_operator_writes.py::test_overdue_round_regains_priority_over_every_write_but_a_stop; the bug's script fails
without the fix

**Cost.** While no learner closes rounds, other writes wait for up to 3 s.

With the fix, the script's round was delayed by 9.9 s, in one run on three shared cores. A step that takes over 3 s can still be displaced.
