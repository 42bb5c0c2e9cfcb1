# setpoint-1: One wrong reward disabled the check of returns

Found by a model tester on a live cluster. After one reward of ±1e6, a harmful policy acted on 176 to 180 of 180 days. The control had 23.

**Cause.** `ReturnCheck` and `fg_return_check` added any finite return to the mean and the variance. A trial summed its returns, so one value could also decide it,
make the harmful returns the reference, and set the limit of a decline. A return near the largest double made the state NaN.

**Still open.** Only a magnitude above 1e150 counts as missing, so the state stays finite. Three attempts to omit smaller outliers each refused good policies or accepted harmful ones in plain use, and were undone.

| Failed attempt | What it broke without any wrong reward |
|---|---|
| 4873426: an outlier is six times as far from the median as three quarters of the values. The reference omits it, and it cannot decide a trial | [outlier-1](outlier-1-trial-ignores-frequent-harm.md) and [outlier-2](outlier-2-trial-ignores-event-gain.md) |
| f908da4: the reference omits a return that is three times as far from the median as all others, or 1,000 times the usual magnitude | [trial-1](trial-1-rare-events-omitted.md) |
| The rule of 1,000 times alone | trial-1's cases with quiet days near zero |

Neither magnitude nor recurrence separates a wrong reward from a real event. Firmware knows its reward's range, and can record NaN outside it.

**Rejected without a trial.** Clipping the error to some standard deviations never leaves a variance of 0, and lets repeated outliers raise it exponentially.
The median of a trial's pairs would refuse a policy that gains on one day of four.

The table has the share of 600 runs in which a harmful policy acted in over half of 180 episodes. Each has one error of either sign in a random episode, and noise of 0.3. The policy's return falls from -1 to -3, and the fallback's is -2.

| Error | 0 | 2 | 5 | 15 | 50 | 1e6 |
|---|---|---|---|---|---|---|
| 93ea693, whose rule is the current one | 0 | 0.008 | 0.172 | 0.218 | 0.218 | 0.285 |
| 4873426 | 0 | 0.003 | 0.002 | 0 | 0 | 0 |

**Test.** `test_return_that_would_overflow_the_variance_counts_as_missing` in tests/agent/test_return_check.py. The tests of tests/known_issues/test_controller.py whose reason is setpoint-1 are expected to fail.
