# learning-9: the population fell at once after a change of `min_active_agents`

**Found by** the model tester of rounds and the learner. Raising the setting from 600 to 650 during a cut-off took the population to 267, and the remaining devices committed.

**Cause.** Any change restarted the estimate as for a new cluster, whose first trusted count replaces the population at once.

**Fix.** A change keeps the estimate's history. A new cluster had the same fault if it was cut off in its first ten minutes; the immediate fall now needs a fleet that never had its usual size.
The tester's cluster now stays at 650 and commits nothing.

**Test.** `test_change_of_min_active_agents_does_not_let_the_population_fall_further` and `test_cut_off_in_the_first_minutes_does_not_lower_the_population` in `tests/coordinator/test_population.py`.

**Cost.** An operator who lowers the setting too little no longer ends the pause.
