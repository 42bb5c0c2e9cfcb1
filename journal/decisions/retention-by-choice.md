# Pruning only by the operator's choice

**Problem.** The brief promises that a version survives while a majority of replicas does. With the default of 30 days, older versions survived only with the bucket (listed-1 of 0.8.0).

| Option | Result |
|---|---|
| Prune only with two repositories | A feature, and the versions would still not be on the replicas |
| **No retention by default** | Chosen |

**Cost.** An archive grows by 9 GB a year with 250 rows, and by about 70 GB at full size, both from the manual's earlier measurements. A rejoin copies all of it.
Snapshots are written only for pruning, so a takeover also replays the whole log, and one damaged old object blocks it. A model tester noticed that; snapshots without pruning are untried.

**Existing clusters.** `cluster init` of 0.8.0 wrote `retention_days = 30.0` into each file, and into the repository for a takeover. That cannot be told from an operator's choice, and ignoring a line of the file would fill the disks of those who rely on it.
So it stays in force, and the changelog says to delete it. The default is infinity rather than None, because replicas of 0.8.0 decode it as a number from the repository.

## Measuring age (storage-2 of 0.8.0)

| Option | Result |
|---|---|
| The entries' `unix_time` | One forward step of the leader's clock prunes everything, irreversibly |
| The sum of `Round.elapsed_seconds` | Exact, but needs a new field in each partition, or reading every retained round at each start; it is 0 before 0.8.0 |
| **The sum of each round's own `round_seconds`** | Chosen. It needs only the reconfigurations. An outage does not count, so it errs towards keeping |
