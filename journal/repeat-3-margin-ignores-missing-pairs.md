# repeat-3: Missing rewards multiplied a trial's margin

Found by a model tester, as a regression of lease-3. A policy declined to three standard deviations below the fallback, and kept acting.

**Cause.** A trial started with the margin of four pairs, even if only one was complete.

**Fix.** In Python and C, each complete pair adds one standard deviation.

The table has the share of the next 365 episodes in which the policy acted (10 seeds; 0.10 is a permanent refusal).

| Missing rewards | 9e9070a | Before lease-3 | With lease-3 | Now |
|---|---|---|---|---|
| 0 | 1.00 | 0.42 | 0.11 | 0.11 |
| 1% | 1.00 | 0.37 | 0.26 | 0.16 |
| 3% | 0.91 | 0.10 | 0.62 | 0.31 |

The script of lease-3 still acts on 337 to 341 days, or 353 to 357 with all readings.

**Test.** tests/agent/test_return_check.py::test_gradual_harm_is_refused_with_one_complete_pair_per_trial

**Cost.** With 3% missing, the refusal is still later than before lease-3: the worst seed has 0.87. By reading, a trial without a complete
pair decides nothing, and the next one waits 32 episodes. `fg_return_check` has one more field.
