# lease-4: A decline over 20 to 60 episodes is never refused

Found by a model tester of the device fixes. A policy fell from -1 to -10 in 40 episodes, with a fallback of -6, and kept acting for 10 of 10 seeds.

**Cause.** The first trial came while the policy was still better. The new reference then absorbed the rest of the decline.

**Fix.** In Python and C, the fallback's mean in a trial that the policy won is a lower limit of the next reference. A mean below it starts another trial.

**Test.** `test_decline_that_continues_after_a_won_trial_is_refused` in tests/agent/test_return_check.py. The tester's script now misses 0 of 10 seeds.

**Cost.** With [lease-3](lease-3-seasons-refuse-good-policy.md), `fg_return_check` has three more fields. Both together give this in the buildings of [recorded-21](../controller/recorded-21-fault-checks-err.md):

| | Gain kept without a drift | Harm left of a drift to 1 | To -0.6 | Of a step to 1 |
|---|---|---|---|---|
| Before | 0.957 | 0.164 | 0.149 | 0.210 |
| After | 0.957 | 0.148 | 0.131 | 0.149 |
