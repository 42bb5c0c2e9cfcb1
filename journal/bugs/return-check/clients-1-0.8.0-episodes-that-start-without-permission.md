# clients-1 (0.8.0): `Actor` never tests the policy on a device that boots for each episode

- **Found by** a model tester.
- **Symptom:** a harmful policy acted in 23 of 24 steps of all 100 episodes, and the check had recorded none.
- **Cause:** the first step after a boot has no lease, and `Actor` discarded every episode with such a step.
- **Fix:** the episode counts for the arm that the check chose. Steps without permission run the fallback in both arms and do not depend on the coin, so the bound on false refusals holds.
- **Cost:** an episode with few permitted steps is weak evidence.
- **Test:** `test_harmful_policy_is_refused_although_each_episode_starts_without_permission` in `tests/agent/test_actor_check.py`.

## Such a device computed no gradient

- **Cause:** the batch and its gradient were only in memory, and an episode that began without permission did not explore.
- **Fix:** `Actor` saves the batch after each episode, and a complete batch until its gradient is provided. A new process explores from its first permitted step.
  The check of the inputs is saved too, because a stuck sensor shows only after two days.
- **At most once:** a gradient is provided only after the deletion of its saved batch.
- **Rejected:** saving the batch's weights, so that later episodes explore under them. A device that lost its agent's state could then act on a rolled-back version.
  A step has its score instead, which a later process propagates through the installed weights. The gradient names the oldest version, so `max_version_lag` bounds that difference too.
- **Cost:** one more write for each episode, and two for each batch. A restart no longer clears a fault of the inputs.
- **Tests:** `tests/agent/test_actor_restarts.py`.
