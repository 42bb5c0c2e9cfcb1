# minority-1: The attacked group of `year.toml` kept 0.44 of its gain (open)

A model developer saw it in the run for the manual: `fleetgrad simulate scenarios/year.toml --attack graded_minority --seed 9511`, after 4.9 hours. The fleet kept 0.97, and every other group at least 0.97.
The run of a draft of 0.8.0, on seed 9411, had 0.96 for its worst group.

**Cause.** Unknown. The next step is to run release 0.8.0 on seed 9511, and then the learner from before the device history and the controls.

**Test.** None: it needs hours at full size.
