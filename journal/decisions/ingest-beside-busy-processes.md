# Ingest beside busy processes is limited by the step's share of a core

## Problem

`bench ingest --busy-processes` reached 11% of the peak, against a goal of 40% and an assumed limit of 50% (listed-12). The goal is still **missed**, and no change was adopted.

## Measurements

`bench ingest --cores 3 --offered-rate 4000 --rounds 8`, with `FLEETGRAD_TIMELINE=1`. The machine's other load varied so much that the peak itself was 1,050 in one run, and 3,190
at 5,000 offered in another. So only the shares of a core can be compared. A run with busy processes has at most three rounds in its measured period.

| Variant | Submissions a second | A step's wall time, and its thread's CPU time |
|---|---|---|
| Unchanged | 418; 511; and no round in one run | 10.3 s for 1.9, and 8.9 s for 2.1 |
| Gateways with a niceness of 7 | 349 | 8.6 s for 1.9, and 5.7 s for 1.9 |
| Each process of a replica in its own session | 687; 1,387 | 3.6 to 4.3 s for 1.25 |

- **The limit is below 50%.** Linux's autogroup gives each session one weight, and so does a control group. A replica with n runnable threads gives each 1/(n + 1) of a core beside
  a busy process, so it never gets a whole core. Three replicas get under 3 of the benchmark's 8 cores.
- **A round has one slot's rows, and its step has a fixed cost.** The simulator takes 1.1 to 1.4 s of CPU time, whatever the row count. The throughput is therefore the round's rows divided by the step's wall time.
  The step's thread got a fifth of a core, which makes a round of 2 s last 10. A goal of 40% needs a period of 5 s.

## Options

| Option | Why not |
|---|---|
| A lower priority for the gateways | They then pass on too few rows, and the throughput did not rise |
| A session for each process | It only claims more weight under autogroup. A service's control group ignores sessions, and a signal to the replica's process group would miss its children |
| A cheaper step while the learner is starved | A step must be a function of the committed state and the round's rows |
| `CPUWeight=` in the replica's unit | This is the remedy on a shared machine. It is the operator's decision, and was not measured |
