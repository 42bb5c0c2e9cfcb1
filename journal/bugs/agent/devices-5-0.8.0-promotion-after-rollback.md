# devices-5 (0.8.0): after a rollback, the next promotion selects the fallback

- **Found by** a model tester.
- **Symptom:** the device ran its fallback in 299 of 301 steps of the download.
- **Cause:** a stable policy below `min_valid_version` was valid only while the cluster named it.
- **Fix:** [the policy that was acting continues](../../decisions/acting-policy.md) until the next interruption, whatever its version number.
- **Cost:** none.
- **Test:** `test_promotion_after_a_rollback_keeps_the_stable_policy_acting` in `tests/agent/test_acting_policy.py`, and the random commands.
