# t-devices-1 and t-devices-3: `Actor` refused scaled observations, and missed unscaled ones

- **Found by** a model tester, in the unreleased first fix of [t-clients-3](t-clients-3-unscaled-observations.md) (8a6b5f8c).
- **Symptom:** a correctly scaled device was refused in 796 of 1,920 steps, with a return of -56.6 instead of -33.2. Unscaled values in [0, 1] gave -2.73 instead of -1.40, without a fault.
- **Cause:** `Actor` guessed from the magnitude whether observations were scaled. Scaled values have no bound, and unscaled ones can be small.
- **Fix:** the guess is deleted. `Actor` applies the provisioned scaling unless the firmware passes `is_scaled=True`.
- **Rejected:** an `InputError` without `is_scaled`, which was the second version. Firmware that scales and firmware that does not make the same calls, so only an error is safe for both. But the manual of 0.8.0 says that observations "must match the job's environment", and that the policy sees them scaled. A program that follows it must keep working, and the error ended its control loop.
- **Cost:** firmware that found the scaling in an export and applies it must add `is_scaled=True` once it has both the new package and a new file. Otherwise it scales twice, with no error. The changelog has that step.
- **Test:** `test_provisioned_scaling_applies_by_default` and `test_firmware_that_scales_keeps_acting` in `tests/agent/test_observation_scaling.py`.
- **Open:** a model tester measured a return of -6.69 instead of -1.40 for firmware that scales twice. It also found that `Actor` gets no scaling if the runtime has no source, or a wrapper. The fix to try is to carry the scaling in `Policy`.
