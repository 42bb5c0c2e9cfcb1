# margin-2: a long pause gave adversaries a majority

**Found by** the model tester of the fixes of learning. During an operator's pause of five windows, 150 other hostile devices submitted in each window.
The next version applied 750 hostile rows of 1,350, against a bound of 270.

**Cause.** The surplus of [learning-1](learning-1-chosen-slots.md) was zero once every agent had a slot, so the bound was a fifth of the rows.

**Fix.** The bound at the end of each paused window carries over, and the next window adds its share. If that is half of the rows, waiting cannot help, so they are all superseded.
This needs more carried rows than the population, which a pause for too few rows does not accumulate, so adversaries cannot repeat it.

**Test.** `test_hostile_rows_of_a_pause_of_several_windows_stay_within_the_bound` in `tests/coordinator/test_hostile_participation.py`. The tester's live cluster now has 0 of 8 versions over the bound.

**Cost.** A long pause of a fleet with much turnover can end with one more paused round, whose gradients are not applied.
