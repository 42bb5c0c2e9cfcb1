# learning-5: one diverging episode stopped training for good

**Found by.** The model tester of the `learning` area.

**How it showed.** A Gymnasium environment with a NaN reward for one seed in 10,000 gave 0 versions in 70 rounds.

**Cause.** One failed episode raised for its whole batch, and the seed depends only on the version, so every replica repeated it
in every round.

**Fix.** In the learner's simulator, up to an eighth of a Gymnasium batch may raise or diverge. Those episodes get a reward of
NaN, which the learner already omits. If a step still raises, as a `Task` can, `ReseedingLearner` repeats it with a seed that
depends on the round.

**Test.** `tests/server/test_failing_environment.py`. It fails on 0.6.0. The tester's script now passes.

**Cost.** After a passing error, one replica may draw other episodes than its peers would. `fleetgrad simulate` omits episodes
too, but does not repeat a step. A failed episode of the fleet's or the evaluation's population is still an error.
