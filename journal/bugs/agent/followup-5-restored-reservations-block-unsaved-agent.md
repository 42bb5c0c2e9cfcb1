# followup-5: After a restart with requests in flight, an agent that cannot save sent nothing for 4 minutes (partly open)

Found by a model tester on a live cluster, as a regression of recorded-19. Release 0.6.0 sends its first request within seconds.

**Cause.** Restored and new reservations may take 85% of a request's limit. Without a saved meter, that limit is only the restored bytes plus the uptime's share,
so 15% of the restored reservations was charged to that share.

**Fix.** A request is also sent if it fits the share of the actual uptime, without any credit. The 85% then applies to the configured limit.
In the tester's case, the first request leaves after 120 s instead of 240 s (3 of 3).

**Failed attempts.** Applying the 85% to the configured limit for every request removed the delay, but each restart then spent a new credit. Doing so only if the credit covers a fetch protected only small budgets.
The table has the highest bytes per hour in the simulated network. A device with 2,053 bytes sends nothing after its first restart.

| Budget, seconds between restarts | Before | Every request | If the credit covers a fetch | Now |
|---|---|---|---|---|
| 30,000, 180 | 2,053 | 38,116 | 2,053 | 2,053 |
| 300,000, 60 | not run | not run | 757,675 | 2,053 |
| 300,000, 180 | 2,053 | 254,195 | 254,195 | 54,210 |

The budget now holds in 120 combinations of budget, restart interval (60 to 900 s), delay, loss and policy size.
Without restored reservations, the credit exceeds it as before (recorded-18): a budget of 10,000 reached 10,468 with 900 s between restarts.

**Test.** `test_restored_reservations_do_not_block_the_uptime_share_on_a_full_disk` and `test_budget_holds_if_each_restart_restores_the_same_reservations` in tests/agent/test_budget.py.

**Still open.** The first fetch waits 120 s, or 360 s with a budget of 30,000. `test_restored_reservations_do_not_delay_the_first_fetch_on_a_full_disk` in tests/known_issues/test_clients.py is expected to fail.

**0.9.0** fixes this for a full disk on which the agent has saved before: see [review-14](review-14-0.8.0-limits-on-an-unwritable-disk.md).
