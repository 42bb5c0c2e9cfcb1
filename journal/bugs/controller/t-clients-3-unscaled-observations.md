# t-clients-3: firmware that follows the manual gives `Actor` unscaled observations (partly open)

- **Found by** a model tester. On the water heater, such a device had a return of -3.32 without a fault, against -1.40 with scaled observations.
- **Cause:** `Actor` and the C client take the network's input. Their documents did not say so, and only an export had the scaling that the cluster had chosen.
- **Fix:** the provisioning file has the scaling, and `Actor` applies it with `is_scaled=False`. By default, an observation seems unscaled if a value exceeds 5 while all would be within 3 after scaling.
  While over a quarter of the last 96 do, the device runs its fallback, sends no gradient, logs the remedy and reports `INVALID_SENSOR`.
- **Rejected:** scaling by default, or requiring `is_scaled`. Both break firmware that already scales, as soon as it gets a new file.
- **Cost:** `agents enrol` reads the job's inputs, unless the job is for buildings.
- **Open:** small unscaled values equal scaled ones, and the C client and earlier files have no check.
- **Test:** `tests/agent/test_observation_scaling.py`, with an expected failure for small values.
