# t-clients-3: firmware that follows the manual gives `Actor` unscaled observations (partly open)

- **Found by** a model tester. On the water heater, such a device had a return of -3.32 without a fault, against -1.40 with scaled observations.
  A second one found that the first fix missed a runtime without a source or with a wrapped one, and scaled twice in firmware that already scales (-6.69).
- **Cause:** `Actor` and the C client take the network's input. Their documents did not say so, and only an export had the scaling that the cluster had chosen.
- **Fix:** the provisioning file has the scaling, and each `Policy` carries it. `Actor` and the C `fetch --observation` refuse until the firmware [states who applies it](../../decisions/explicit-observation-scaling.md).
- **Cost:** `agents enrol` reads the job's inputs, unless the job is for buildings. Firmware with a new client and a new file needs one more argument.
- **Open:** files without the scaling, as that decision explains. And `fg_run_network` and `--parameters`: the firmware then owns the network's input, and no value shows whether it is scaled.
- **Test:** `test_observation_scaling.py` in `tests/agent` and `tests/c_client`, with an expected failure for such files.
