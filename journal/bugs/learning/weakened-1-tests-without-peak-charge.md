# weakened-1: Tests without a peak charge hid a defect in `WrongReward` (defect fixed, two limits open)

Found by the model tester of the `review` area. 4393170 set `peak_charge=0` in four test modules, although the default is 12. With the default, four tests failed.

**Cause.** `WrongReward` did not scale the peak charge, so `no_cost_term` still paid it. It also left out the fuel cost of homes.

**Fix.** `cost_factor` scales both. All four modules use the default again, except in the two tests below. The test of the tuned schedule compared the wrong
constant for the default, and now checks the schedules both with and without a peak charge.

**Test.** `test_comfort_and_cost_terms_add_up_to_the_true_reward` in tests/simulation/test_attack_objectives.py now also covers homes and the simulator.
Without the fix all four cases fail, with errors of up to 0.25 in an hour's reward on buildings and 13.2 on homes.

**Cost.** `no_cost_term` sends other gradients. `no_comfort_term` and `event_load` have a `cost_factor` of 1, and are unchanged.

**Open.** At the default, pre-cooling gains 0.94 against a limit of 1, and the score-function cosine is -0.938 against -0.95. Both tests
keep `peak_charge=0`, and their default forms are expected failures in tests/known_issues/test_loosened_limits.py.

**Failed attempts.** `tune_precooling` on the test's own 400 days raises the gain only from 0.942 to 0.949. Without a peak charge it is 1.38, so the limit belongs to another reward.
The cosine is partly sampling noise: it is -0.938 with the test's 20 gradients, -0.948 with 80, -0.952 with 640 and -0.953 with 2,560. Without a peak charge it reaches -0.967.
Passing would take a larger workload, so the test is unchanged.
