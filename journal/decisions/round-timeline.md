# Each process logs the phases of a round, on request

The learner's one line for a round gave the pull, the step and the commit. It could not say which of 25 workers was last, or whether a phase computed or waited.

With `FLEETGRAD_TIMELINE=1` in a replica's environment, each phase logs its start, its end, and its thread's CPU and run queue time. `python benchmarks/round_timeline.py LOG...` prints the table.

| Option | Why not |
|---|---|
| Histograms in the metrics | They lose which worker was last in which round |
| Always on | A round adds about 5 KB to a standby's log and 15 KB or more to the leader's, which would rotate a day's messages away |
| Times from each process's own estimate of the close | A follower learns the close from the last entry, so its estimate includes the replication delay that is to be measured |

The script instead corrects each replica's wall clock with the fastest pull from it. On one machine, whose true offsets are 0, it estimated 0.3 and 0.5 ms.
