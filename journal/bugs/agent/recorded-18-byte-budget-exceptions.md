# recorded-18: the byte budget can be exceeded

Found by the project's earlier work.

## How it showed

See [closed-ports.md](../../decisions/closed-ports.md#what-went-wrong).

## Cause

A submission reserved less than the ICMP errors that it can cause.

## Fix

**Partly fixed.** Each request reserves at least two such errors. A restart on a full disk loses the counts, so a process that has never saved gets only its
uptime's share of the budget. It starts with the share of 3 minutes, or one fetch, so that it learns its permission at once.

| Budget | Seconds between restarts | Highest hour before, bytes | After |
|---|---|---|---|
| 30,000 | 600 | 158,271 | 11,316 |
| 300,000 | 3,000 | 345,027 | 245,168 |
| 300,000 | 1,500 | 514,711 | 288,794 |
| 300,000 | 300 | 1,026,495 | 230,415 |
| 300,000 | 60 | 1,760,859 | 753,129 |
| 300,000 | 10 | 4,026,560 | 1,447,899 |

Still open: the last two rows. Starts that cannot save are indistinguishable, so any traffic at the start is multiplied by their number. Only a wait before the first request would end that.
A process can also spend its share in a burst just before a restart. HTTP is estimated, and DNS is not counted.

## Test

`tests/agent/test_budget.py::test_budget_holds_when_each_copy_of_a_submission_causes_an_icmp_error`. `tests/agent/test_lease.py::test_budget_holds_through_restarts_on_a_full_disk`. `tests/known_issues/test_clients.py` shows the frequent restarts.

## Failed or rejected attempts

Assuming a used budget after a start that cannot save would keep the budget, but was rejected: a device that restarts often would never receive a stop.

## Cost

About 2 KB more are reserved for each submission in flight. A process that cannot save downloads at the budget's rate in its first hour, not in a burst.

**0.9.0** fixes this for a full disk on which the agent has saved before: see [review-14](review-14-0.8.0-limits-on-an-unwritable-disk.md).
