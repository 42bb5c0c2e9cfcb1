# actor-2: With 3 of 24 readings missing, a lasting drop made `Actor` run trials without end

Found by a model tester on a live cluster, as a regression of variant-1. After all costs rose by half, a policy that won every trial acted on 233 of 365 days, and no fault was reported.

**Cause.** A trial with a partial episode kept the reference from before the drop, so the next trial started three episodes later.

**Reverted fix.** It hid harmful policies: see [exchange-3](exchange-3-lowered-reference-hides-harm.md). After the policy's partial episodes have won three consecutive trials with all four pairs, their mean lowers the reference. The variance stays, so a further drop still starts a trial.
The missing actions may have hidden harm, so six consecutive episodes that are not partial start another trial. The tester's script now gives 353 days. The C check has no partial episodes.

**Failed attempts.** The table has the share of episodes in which the policy acted, for 200 seeds without a cluster. The harm is one standard deviation, and starts with the rise of the costs.

| Variant | Good, 3 of 24 missing | Harmful, 3 of 24 | Harmful, 12 of 24 |
|---|---|---|---|
| Before | 0.64 | 0.12 | 0.12 |
| Lowering the reference after one trial | 0.98 | 0.16 | 0.29 |
| After three trials | 0.95 | 0.12 | 0.13 |

Without the trial after six episodes, the second variant also raised a harmful policy's share from 0.23 to 0.33 after an outage of nine days.
In 105 combinations of returns and gaps, the fix raises no harmful policy's share by over 0.02, and lowers no good policy's. The variants were chosen on these seeds.

**Test.** `test_partial_episodes_repeat_a_won_trial_only_twice` in tests/known_issues/test_controller.py is expected to fail.

**Limit of the reverted fix.** Each further drop costs three trials, so a good policy acts in 0.85 of the episodes through strong seasons (before: 0.82; with all readings: 0.95).
With returns of 0 or 1, the repeated trials still refuse it by chance (0.53; before: 0.46). Trials that lack a return, or whose fallback is partial, repeat as before.

**0.8.0** closes this bug: see [randomized-return-check](../../decisions/randomized-return-check.md).
