# pairs-1 and pairs-2: rare harm, and recurring wrong rewards (limits)

Both are open, and [provably so](../../decisions/recurring-wrong-rewards.md#the-limit): each input is also that of a good policy in a building with real events.
Low outliers no longer hide that a policy has become harmful, unless they occur about every fourth episode.

Tests: `tests/known_issues/test_controller.py`. `test_policy_that_removes_a_recurring_cost_keeps_acting` has the same input with a good policy.
