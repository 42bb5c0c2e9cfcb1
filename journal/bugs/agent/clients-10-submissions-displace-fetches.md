# clients-10: with a small budget, submissions displace every fetch

Found by the model tester of the `clients` area, on 0.6.0.

## How it showed

Devices with budgets of 7,000 to 15,000 bytes sent no fetch for 75 to 124 minutes.

## Cause

Skipping a planned fetch also postponed the hourly one, and submissions could take the whole budget.

## Fix

The hourly fetch is neither postponed nor paced. After the first submission since a fetch's reply, further ones must leave 30% of the budget, and at least one fetch.

## Test

`tests/agent/test_budget.py::test_submissions_leave_a_small_budget_room_for_an_hourly_fetch`.

## Failed or rejected attempts

A fixed reserve was rejected: by calculation, it leaves the minimum budget no submission at all.

## Cost

Fewer submissions with a small budget. The fetch can still wait two minutes for bytes to leave the sliding hour.
