# t-clients-3: firmware that follows the manual gives `Actor` unscaled observations (partly open)

- **Found by** a model tester. On the water heater, such a device had a return of -3.32 without a fault, against -1.40 with scaled observations.
- **Cause:** `Actor` and the C client take the network's input. Their documents did not say so, and only an export had the scaling that the cluster had chosen.
- **Fix:** the provisioning file has the scaling, and `Actor` applies it, unless the firmware passes `is_scaled=True`.
- **Rejected:** scaling by default, which scales twice in firmware that already scales, and [a guess from the values](t-devices-1-guess-of-the-scaling.md).
- **Cost:** `agents enrol` reads the job's inputs, unless the job is for buildings.
- **Open:** the C client and files without the scaling have no check.
- **Test:** `tests/agent/test_observation_scaling.py`, with an expected failure for such files.
