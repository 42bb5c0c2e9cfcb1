# learner-2 (0.8.0): the new vote left an honest pilot below version 0

**Found by** the model tester of the fix of margin-5, which caused it. An honest `ice_store.toml` with 50 devices stayed 4.75 below version 0 on 2 of 11 seeds, with `coverage` at `covered`.

**Cause and fix.** [The allowance for lag entered the devices' averages](../../decisions/device-history.md#lag-in-a-pilot). Rounds with a large allowance now leave them unchanged.

That repaired only seed 7102. On seed 7122, the simulator had saturated the actions while the allowance, which had the wrong units, hid the dissent.
[Confirmed steps](../../decisions/confirmed-steps.md) raise that seed from -4.88 to about 1 after 30 minutes.

**Cost.** Such rounds add nothing to the averages, also where they are frequent.

**Test.** `test_honest_pilot_overrules_a_simulator_whose_first_steps_outran_its_lag`, and `test_honest_pilot_overrules_a_wrong_simulator`.
