# listed-17: an honest fleet with a wrong simulator misses an oracle share of 0.9 (open)

**Found by** the project's own [results](../../../docs/results.md#with-a-wrong-simulator). With 0.9.0's learner on seed 9511, `programme` has 0.86, `equipment` 0.90 and `fabric` 0.95.

**Cause.** Not established. The correction stays at 0, so only the calibration and the bounded fleet part act. No fix was tried.

**Test.** `test_honest_fleet_with_a_wrong_tariff_has_nine_tenths_of_the_oracles_gain` has 0.896 at a reduced size, so its expected failure is not strict.
