# field-4: Missing values make `Actor` accept a harmful policy

Found by the model tester who retested the devices' fixes. The policy acted on 176 of 180 days after a first trial without a complete pair of
returns, and on all 180 with one missing observation a day. The control had 23.

**Cause.** Such a trial reset the reference, and an episode with any faulty step was left out of the check.

**Fix.** If a return of the policy is missing, the reference stays, so the trial repeats, in Python and C. Episodes with faulty steps count.

**Test.** `test_trial_without_returns_is_repeated` and `test_one_missing_observation_in_each_episode_does_not_end_the_check` in tests/agent/test_return_check.py.

**Cost.** `fg_return_check` has one more field. The first fix caused [variant-1](variant-1-partial-episodes-end-refusal.md).
