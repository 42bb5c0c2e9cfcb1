# setpoint-2: One missing reward in every episode disabled `Actor`'s check

Found by a model tester on a live cluster. A harmful policy acted on 180 of 180 days, and the device reported no fault. The control had 23.

**Cause.** The episode's return was NaN, which the check ignores. The imputation of [repeat-3](repeat-3-margin-ignores-missing-pairs.md) needed an earlier episode of equal length with that reward,
so it failed if the same step was always missing, or if the lengths varied. The fault needed a quarter of the rewards to be NaN, and did not count a step without a call of `record_reward`.
Such a device also sent no gradient.

**Fix.** If no recent episode has the reward, the median of the episode's other rewards replaces it ([outlier-3](outlier-3-mean-imputed-for-sparse-reward.md)). Eight consecutive episodes that lack a reward are reported as `INVALID_REWARD`,
unless the device may not act. On a live cluster, the policy now acts on 23 days, and the fault is set.

**Test.** `test_reward_that_every_episode_lacks_does_not_disable_the_check` and `test_reward_that_every_episode_lacks_is_a_fault_until_its_repair` in tests/agent/test_return_check.py.

**Cost.** The check cannot see harm that lies only in a step that is never measured; the fault reports that. Random gaps also raise the fault, until the next complete episode:
by calculation, in 0.5% of the episodes if 3% of 24 rewards are missing, and in half of them at 10%.
