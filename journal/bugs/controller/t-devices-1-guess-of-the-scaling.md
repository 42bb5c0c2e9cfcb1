# t-devices-1 and t-devices-3: `Actor` refused scaled observations, and missed unscaled ones

- **Found by** a model tester, in the unreleased first fix of [t-clients-3](t-clients-3-unscaled-observations.md) (8a6b5f8c).
- **Symptom:** a correctly scaled device was refused in 796 of 1,920 steps, with a return of -56.6 instead of -33.2. Unscaled values in [0, 1] gave -2.73 instead of -1.40, without a fault.
- **Cause:** `Actor` guessed from the magnitude whether observations were scaled. Scaled values have no bound, and unscaled ones can be small.
- **Fix:** the guess is deleted. If the provisioning file has a scaling other than the identity, the first step raises `InputError` unless the firmware passes `is_scaled`.
- **Rejected:** any default. Firmware that scales and firmware that does not make the same calls, so either default silently gives one of them wrong actions.
- **Cost:** firmware that scales must add `is_scaled=True` once it has both the new package and such a new file. With an earlier file or package, it needs no change.
- **Test:** `test_provisioned_scaling_requires_is_scaled` and `test_firmware_that_scales_keeps_acting` in `tests/agent/test_observation_scaling.py`.
