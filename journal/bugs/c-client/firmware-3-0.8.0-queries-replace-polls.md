# firmware-3 (0.8.0): a C device that waits for an outcome keeps its lease after a promotion

- **Found by** a model tester of the fix of [listed-16](listed-16-0.8.0-lease-without-stable-policy.md), with training paused.
- **Cause:** each reply to a query postponed the next poll, but a gateway withholds the lease only in the reply to a fetch or a poll. A query does not say whether the firmware can hold a policy.
- **Fix:** the reply to a submission or a query no longer postpones a poll.
- **Cost:** one poll per 200 s during a `submit`. Firmware of 0.8.0 still acts until its next fetch, which the README requires hourly.
- **Test:** `test_device_that_waits_for_an_outcome_learns_of_a_promotion_within_300_seconds` in `tests/c_client/test_state_machine.py`.
