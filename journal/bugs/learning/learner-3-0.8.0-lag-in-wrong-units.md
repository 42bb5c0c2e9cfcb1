# learner-3 (0.8.0): an honest pilot of another task lost to its wrong simulator

**Found by** a model tester, whose task was not kept. A new task, `KilnTask`, showed the same result: an honest pilot was 2.5 below version 0 after 30 minutes. That the causes are the same is not known.

**Cause.** The allowance for lag came from exact rows, and was applied to encoded ones. It stayed near 0.4 after the shortest steps, so the correction decayed while the fleet opposed the simulator.

**Fix.** `estimate_lag_effect` is scaled by the members' cosine between their exact and encoded rows. The calibration had the same error. [The decision](../../decisions/confirmed-steps.md) has the runs.

**Cost.** None was measured.

**Test.** `test_allowance_for_lag_does_not_end_the_correction_of_an_honest_pilot`.
