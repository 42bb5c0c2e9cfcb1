# learner-2 (0.8.0): the new vote left an honest pilot below version 0 (narrowed)

**Found by** the model tester of the fix of margin-5, which caused it. An honest `ice_store.toml` with 50 devices stayed 4.75 below version 0 on 2 of 11 seeds, with `coverage` at `covered`.

**Cause and fix.** [The allowance for lag entered the devices' averages](../../decisions/device-history.md#lag-in-a-pilot). Rounds with a large allowance now leave them unchanged.

**Open.** That repairs seed 7102. Seed 7122, on which 0.8.0 recovers, still has -4.88 after 30 minutes and a mean correction of 0.01. It was not traced, and has the expected failure `test_honest_pilot_overrules_a_wrong_simulator`.
The vote was kept, because 0.8.0 also leaves some honest pilots there (1 of 3 seeds with 40 devices, and learner-3), and fails under attack at any size.

**Cost.** Such rounds add nothing to the averages, also where they are frequent.

**Test.** `test_honest_pilot_overrules_a_simulator_whose_first_steps_outran_its_lag`.
