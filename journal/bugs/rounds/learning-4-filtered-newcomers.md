# learning-4: faulty newcomers paused the night

**Found by** the model tester of rounds and the learner. 60 faulty devices beside 260 valid ones paused 110 of 120 rounds.

**Cause.** At night, the agents that remain from the day are sampled down until the round has `2f + 1` rows. Newcomers counted towards those rows although the filter then refused them.

**Fix.** If too few rows pass, the round selects again without counting the filtered ones, at most twice. The filter is part of the learner's step, so it cannot simply run first. The tester's cluster now commits 120 of 120 rounds.

**Test.** `test_faulty_agents_that_were_absent_by_day_do_not_pause_the_night` in `tests/coordinator/test_population.py`.

**Cost.** A night's round that would have paused runs the step up to three times.
