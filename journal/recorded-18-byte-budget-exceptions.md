# recorded-18: the byte budget can be exceeded

Found by the project's earlier work.

## How it showed

See [closed-ports.md](closed-ports.md#what-went-wrong).

## Cause

A submission reserved less than the ICMP errors that it can cause.

## Fix

**Partly fixed.** Each request reserves at least two such errors. Still open: a restart on a full disk loses the counts (158,556 bytes in an hour with a budget of 30,000 and six restarts), HTTP is estimated, and DNS is not counted.

## Test

`tests/agent/test_budget.py::test_budget_holds_when_each_copy_of_a_submission_causes_an_icmp_error`. `tests/known_issues/test_clients.py` shows the full disk.

## Failed or rejected attempts

Assuming a used budget after a start that cannot save would keep the budget, but was rejected: a device that restarts often would never receive a stop.

## Cost

About 2 KB more are reserved for each submission in flight.
