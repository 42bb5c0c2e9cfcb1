# recorded-33: Honest submissions were stale under attack

Found by the project's earlier work. Under the two 20% attacks of [the audit of 0.6.0](../../decisions/release-audit.md), 27% and 20% of honest submissions
were `stale`, against 0.6% without an attack.

**Cause.** The simulated fleet lacks CPU time. A live worker computes honest gradients and crafts the attack in one loop, so the attack delays its honest devices.
We ran `year.toml` for 90 s at `time_scale = 24`, with 800 online on one worker and an unfiltered learner, once each:

| Attack | Computing gradients | Crafting | Longest batch of gradients | Honest submissions that were stale |
|---|---|---|---|---|
| None | 69 s | 0 s | 4.9 s | 1.6% of 4,406 |
| `evasive_costliest_episodes` | 65 s | 18 s | 14.6 s | 26% of 2,722 |
| `subgroup_minority`, with 100 online | Not recorded | Not recorded | Not recorded | 0 of 1,067 |

**Status.** Explained, with no change or test. The overload is in the simulated fleet, which needs more workers or a lower `time_scale` for such attacks.
The audit's runs had fewer honest rows than intended, and were not repeated.
