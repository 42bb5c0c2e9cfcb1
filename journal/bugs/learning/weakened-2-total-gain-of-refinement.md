# weakened-2: The refinement's total gain was not tested (already restored)

Found by the model tester of the `review` area. 9ec78ab replaced a ratio of sums below 0.95 with a mean ratio below 0.9.

**Status.** ac4b36b had already restored the first assertion. `test_refinement_gains_on_other_weather_and_is_the_same_on_a_device_as_in_a_batch` in
tests/estimation/test_refinement.py has both, and passes. Nothing was changed.
