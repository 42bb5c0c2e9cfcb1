# devices-7 (0.8.0): a device on a stable policy stops polling during a download

- **Found by** a model tester, with `byte_budget=20000` and a damaged `policy` file.
- **Symptom:** no request in the 310 s after `rollout set 0`, and the device still acted.
- **Cause:** the poller left a small budget to the download whenever the newest version was missing, assuming that nothing could act.
- **Fix:** it asks the function that selects the acting policy.
- **Cost:** such a device's download shares its budget with the polls.
- **Test:** `test_stable_device_polls_while_its_budget_stalls_the_newest_version` in `tests/agent/test_acting_policy.py`.
