# listed-21, listed-23, listed-24 and listed-26 (0.8.0): Unexplained observations

A model compiled them from the records of that release.

| ID | Observation | Next step |
|---|---|---|
| listed-21 | Two shards [missed all of one round's slots](../../decisions/where-the-time-goes.md), and one a third | Identify those rounds |
| listed-23 | One [audit](../../decisions/release-audit-0.8.0.md) committed 22 of 121 rounds, and none after a job update | Attribute each pause |
| listed-24 | A takeover of 300,000 devices got SIGKILL once. A controller's connection was reset once. Upgraded device state logged `INVALID_CLOCK` | Reproduce each with logs |
| listed-26 | [Older leads](../../decisions/leads.md), such as new agents that waited 186 s, and a stale `storage_ready` | Reproduce each |

**Open.** No fix was attempted, and no test shows them.
