# outlier-4: A read-only device whose address changes gets no policy for minutes (open)

Found by a model tester on a live cluster, as a regression of [field-14](field-14-replayed-counter-delays-policy.md). With a `byte_budget` of 60,000 or less and a new address for each request, the policy took over 280 s.

**Cause.** Two unpadded fetches are refused, and use part of the credit of a process that cannot save. The padded fetch waits until the credit has grown.

**Failed attempt.** A credit of 1,500 bytes for those refusals removed the delay, but broke the budget. The table has the highest bytes per hour and the share of time with a permission, in the simulated network.

| Budget, seconds between restarts | Before field-14 | Now | With the credit |
|---|---|---|---|
| 10,000, 900 | 8,688, 0.38 | 2,561, 0 | 11,245, 1 |
| 30,000, 300 | 23,097, 0.12 | 7,289, 0 | 58,525, 1 |
| 60,000, 180 | 33,813, 0.07 | 12,017, 0 | 81,659, 1 |
| 100,000, 180 | 61,483, 0.23 | 65,417, 0.67 | 93,399, 1 |

The fix of field-14 stays, because that delay followed restarts with any address.

**Test.** `test_changing_address_does_not_delay_the_policy_on_a_read_only_disk` in tests/known_issues/test_clients.py is expected to fail.

**0.9.0** fixes this for a full disk on which the agent has saved before: see [review-14](review-14-0.8.0-limits-on-an-unwritable-disk.md).
