# client-1a: Forward steps of the clock at restarts exceed a full budget

Found by reading the fix of [client-1](client-1-short-sessions-silence-agent.md), which introduced it.

**Cause.** Until a start's first reply, its fetches rely on the wall clock's downtime.

**Partly fixed.** A step that only corrects an earlier clock no longer counts: see [lease-2](lease-2-earlier-clock-erases-meter.md).

**Failed attempt.** These fetches also had to fit the whole budget without the downtime. The table has the highest hour's bytes, for steps of 2 hours after 2,900 s of a download.
Its last column is another device, with a correct clock and 10 s of uptime each hour, after 50 sessions without a network.

| Budget | Rule | One step | 60 steps, 10 s apart | The same without replies | Sessions without a reply after the outage |
|---|---|---|---|---|---|
| 10,000 | Current | 8,855 | 84,670 | 21,370 | 0 |
| 10,000 | Attempt | 7,570 | 7,570 | 7,570 | All 100 |
| 30,000 | Current | 28,150 | 103,965 | 40,665 | 0 |
| 30,000 | Attempt | 26,865 | 26,865 | 26,865 | All 100 |
| 300,000 (not full) | Current | 163,827 | 207,950 | 180,980 | 0 |
| 300,000 (not full) | Attempt | 163,827 | 207,950 | 160,279 | All 100 |

It keeps the budget, but a healthy device then misses a stop for days, which is worse.

Without replies no rule can do both: hourly sessions and immediate restarts with a step of an hour give the agent the same inputs. With replies, the agent could distrust a clock that the rounds have refuted.
An outage of the cluster refutes a correct clock too, so that needs the cluster's time in the reply. This protocol change was not tried.

**Test.** `test_full_budget_holds_if_the_clock_steps_forward_at_each_restart` in tests/known_issues/test_clients.py is expected to fail.

**0.8.0** closes this bug: see [budget-across-restarts](../../decisions/budget-across-restarts.md).
