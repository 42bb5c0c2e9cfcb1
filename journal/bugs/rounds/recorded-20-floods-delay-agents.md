# recorded-20: Floods delay returning and new agents

Found by the project's earlier work. With 750 to 4,000 hostile devices [fetching old versions](../../decisions/fetch-cost.md), only 73% to 96% of returning agents
were served at the first attempt. At [100,000 unknown IDs a second](../../decisions/fault-testing.md), a new agent waited up to 26 s. Those figures are of 0.2.0 and 0.3.0.

**Measurement.** `experiments/live_floods.py` sends everything to one gateway worker of a live cluster, which shares three cores with the senders. In 30 s, 600
online, 120 new and 60 returning agents arrive, all without a session. They repeat a lost or refused request after 30 s, and never try another replica. A
returning agent downloads its whole update, where the earlier figure counted one request. Each row is one run of at most 100 s.

| Flood | Online: first attempt, in all | New | Returning |
|---|---|---|---|
| 4,000 hostile devices, and 20,000 unknown IDs a second | 100%, within 0.18 s | 100%, within 0.19 s | 47%, and all within 38 s |
| 100,000 unknown IDs a second | 71%, 98% | 66%, 96% | 27%, 80% |

Two earlier runs, with 750 and 4,000 hostile devices, also served every online and new agent within 0.17 s. Their returning agents never finished, because the
script asked for later parts without a target version.

**Conclusion.** No code was changed. A hostile fifth of the fleet costs a returning agent one retry, which breaks no promise. At 100,000 datagrams a second the
worker's core is saturated, and the kernel discarded 17% of them before the gateway could tell them apart. That is a limit of capacity, which the manual now states.
The share of applied gradients was not measured under it.
