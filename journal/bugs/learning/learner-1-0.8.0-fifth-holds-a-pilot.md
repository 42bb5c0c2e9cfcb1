# learner-1 (0.8.0): a fifth held a pilot below version 0, with no alert

**Found by** the model tester of the first fix of margin-5. With 50 devices on seed 7101, `member_selection` held `ice_store.toml` 5.4 below version 0, and `coverage` was `covered`.

**Cause.** The simulator saturated the actions in seven long steps, during which an allowance for lag in the wrong units hid the dissent.

**Fix.** [Confirmed steps, and the right units](../../decisions/confirmed-steps.md). That seed now alerts within 12 minutes, and is above version 0 after an hour.
A simulator that is declared exact was `covered` from version 0. Like one with ranges, it is now `unknown` for 30 steps. The dashboard's column still has no such state.

**Cost.** See that file.

**Test.** `test_a_fifth_cannot_keep_a_wrong_simulator_in_control_of_a_pilot`, and `test_simulator_that_is_declared_exact_is_not_covered_before_the_fleet_has_voted`.
