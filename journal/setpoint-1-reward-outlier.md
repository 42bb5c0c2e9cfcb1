# setpoint-1: One wrong reward disabled the check of returns

Found by a model tester on a live cluster. After one reward of ±1e6, a harmful policy acted on 176 to 180 of 180 days. The control had 23.

**Cause.** `ReturnCheck` and `fg_return_check` added any finite return to the mean and the variance. A trial summed its returns, so one value could also decide it,
make the harmful returns the reference, and set the limit of a decline. A return near the largest double made the state NaN.

**Fix.** In Python and C, one function finds the outliers of a list. [outlier-1](outlier-1-trial-ignores-frequent-harm.md) narrowed its rule, and has the current figures. The tables below are of the first rule.

- The reference keeps its last 32 returns, and omits their outliers. Until it has 32, and whenever its standard deviation is far above the outliers' limit, it is recomputed from them. So it also recovers from a long run of wrong values.
- The limit of a decline omits an outlier, so the next trial corrects one that an outlier won.
- A refusal's returns become the reference, which stays if an incomplete trial ends the refusal.
- A magnitude above 1e150 counts as missing.

No stored state is affected: `Actor` and the C program do not save the check.

**Rejected without a trial.** Clipping the error to some standard deviations never leaves a variance of 0, and lets repeated outliers raise it exponentially.
The median of a trial's pairs would refuse a policy that gains on one day of four.

The table has the share of 600 runs in which a harmful policy acted in over half of 180 episodes. Each has one error of either sign in a random episode, and noise of 0.3. The policy's return falls from -1 to -3, and the fallback's is -2.

| Error | 0 | 2 | 5 | 15 | 50 | 1e6 |
|---|---|---|---|---|---|---|
| Before | 0 | 0.008 | 0.172 | 0.218 | 0.218 | 0.285 |
| After | 0 | 0.003 | 0.002 | 0 | 0 | 0 |

On a live cluster, the policy then acted on 23 days.

**Still open.** One wrong reward can decide one trial. Two of similar size within 32 episodes count as real, unless they are 1,000 times the usual magnitude.
Both have an expected-failure test in tests/known_issues/test_controller.py.

**Test.** The five tests of outliers at the end of tests/agent/test_return_check.py. tests/c_client/test_return_check.py compares C with Python on returns with 2% and 30% outliers.

**Cost.** Rare large returns that are real no longer widen the standard deviation, so they start more trials. In 100 held-out buildings of `year.toml` over 730 days, with the default schedule as the policy:

| | Gain kept without a drift | Harm left after a drift to 1 | To -0.6 | After a step to 1 |
|---|---|---|---|---|
| Before | 0.960 | 0.183 | 0.184 | 0.131 |
| After | 0.954 | 0.123 | 0.117 | 0.124 |

With returns of 0 or 1, a policy that succeeds in 80% of episodes against the fallback's 50% acts in 0.965 of them, not 0.983.
An outlier in the trial after a refusal can extend it by 40 episodes. `fg_return_check` grows by about 300 bytes.
