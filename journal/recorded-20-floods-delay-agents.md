# recorded-20: Floods delay returning and new agents (open)

Found by the project's earlier work. With 750 to 4,000 hostile devices [fetching old versions](fetch-cost.md), only 73% to 96% of returning agents
were served at the first attempt. At [100,000 unknown IDs a second](fault-testing.md), a new agent waited up to 26 s.

**Status.** The figures are those of 0.2.0 and 0.3.0. They were not measured again, no fix was tried, and no test was added.
