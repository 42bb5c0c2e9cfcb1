# attack-6: The learner follows a bias that all fitted models share (open)

Found by [untuned tasks](../../decisions/untuned-tasks-and-attacks.md). With `fitted_mass_factor = 3`, the fleet's own optimum on `year.toml` is below version 0.
Every row is then the true gradient of a heavier building, which lies mostly within the declared ranges. No rule on rows can tell that fleet from one of heavy buildings, which the learner must follow. So no change was tried.
Only a device sees that its model mispredicts its own temperatures.

`test_bias_of_all_fitted_models_keeps_nine_tenths_of_the_gain` is expected to fail. It takes 155 CPU seconds. The gain is 1.46 against 1.89, or 0.77, and was 1.55 before the group's vote.
With 0.9.0's learner, it is 1.49 against 1.86, or 0.80.
