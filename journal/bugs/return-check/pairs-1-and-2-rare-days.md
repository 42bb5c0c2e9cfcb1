# pairs-1 and pairs-2: rare harm, and recurring wrong rewards (limits)

Both are open, and [provably so](../../decisions/recurring-wrong-rewards.md#the-limit): each input is also that of a good policy in a building with real events.
Low outliers no longer hide that a policy has become harmful, unless they occur about every fourth episode.

Tests: `tests/known_issues/test_controller.py`. `test_policy_that_removes_a_recurring_cost_keeps_acting` has the same input with a good policy.

**Neither is a regression.** These are the inputs of the expected failures. The first three columns count the harmful policy's episodes out of 200, on five seeds. The last is its share in pairs-1, on six devices.

| Check | +1e9 every 7th | -1e9 every 7th | -1e9 every 21st | Harm in a tenth |
|---|---|---|---|---|
| 0.7.0 | 200 | 200 | 200 | 1.00 |
| 0.9.0 | 55 | 188 | 151 | 0.97 |
| With a scale from 32 episodes instead of 64 | 55 | 189 | 159 | 0.97 |
| From 16 | 14 | 178 | 157 | 0.95 |

The shortest scale helps only against high outliers, and meets no test's limit. It was not taken, since it would rest on 15 changes, and its effect on good policies was not measured.
