# devices-1 (0.8.0): a device that joins the rollout acts on a replaced stable policy

- **Found by** a model tester, with real devices that record the digest behind each action.
- **Symptom:** after `rollout set 0`, `promote B` and `rollout set 1`, a device acted on A for the whole download of B.
- **Cause:** only the first promotion checked whether the device was acting. Any later lease made `held` act.
- **Fix:** [a replaced policy needs an uninterrupted lease](../../decisions/acting-policy.md).
- **Cost:** a reboot during the download selects the fallback until it ends.
- **Test:** `tests/agent/test_acting_policy.py`: the random commands, and `test_stopped_device_does_not_return_to_a_replaced_stable_policy`.
