# t-devices-1 and t-devices-3: `Actor` refused scaled observations, and missed unscaled ones

- **Found by** a model tester, in the unreleased first fix of [t-clients-3](t-clients-3-unscaled-observations.md) (8a6b5f8c).
- **Symptom:** a correctly scaled device was refused in 796 of 1,920 steps, with a return of -56.6 instead of -33.2. Unscaled values in [0, 1] gave -2.73 instead of -1.40, without a fault.
- **Cause:** `Actor` guessed from the magnitude whether observations were scaled. Scaled values have no bound, and unscaled ones can be small.
- **Fix:** the guess is deleted, and [the firmware states who scales](../../decisions/explicit-observation-scaling.md). That decision lists the two defaults that were tried in between.
- **Test:** `test_undetermined_input_gives_a_fault_and_no_action_or_gradient` and `test_firmware_that_scales_keeps_acting` in `tests/agent/test_observation_scaling.py`.
