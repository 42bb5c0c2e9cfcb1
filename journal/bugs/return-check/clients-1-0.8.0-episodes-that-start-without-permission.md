# clients-1 (0.8.0): `Actor` never tests the policy on a device that boots for each episode

- **Found by** a model tester.
- **Symptom:** a harmful policy acted in 23 of 24 steps of all 100 episodes, and the check had recorded none.
- **Cause:** the first step after a boot has no lease, and `Actor` discarded every episode with such a step.
- **Fix:** the episode counts for the arm that the check chose. Steps without permission run the fallback in both arms and do not depend on the coin, so the bound on false refusals holds.
- **Cost:** an episode with few permitted steps is weak evidence.
- **Test:** `test_harmful_policy_is_refused_although_each_episode_starts_without_permission` in `tests/agent/test_actor_check.py`.

Such a device still computes no gradient, because a batch of episodes exists only in memory.
