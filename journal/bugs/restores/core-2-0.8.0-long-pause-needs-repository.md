# core-2 (0.8.0): After a long pause with a rollback, every round needed the repository

A model tester showed it on a live cluster with `--retention-days 0`. With the repository unreachable, every learner exited with `PrunedHistoryError`.

**Cause.** A pause that holds rows does not advance `first_open_round`, and the next round searches up to 480 rounds before it. Pruning counted back from the open round, and the rollback had removed the protection of the last 60 versions.

**Fix.** Pruning counts its 1,024 rounds back from `first_open_round`. Ending the search at the first retained round was rejected, because a round's result would depend on the replica.

**Limit.** An archive that 0.8.0 has already pruned in such a pause needs the repository until a round consumes the slots.

**Test.** `test_rounds_before_the_open_slots_outlast_a_pause_with_a_rollback` in tests/storage/test_pruning.py.
