# Attacks with real gradients, other tasks, and the live gap

## Problem

Release 0.4.0 kept its margin on the suite that it was tuned against, and lost it on other tasks, after a failover, and under
attacks that send real gradients. The suite had one task, no failovers, and only rows built by formula. `drift` on a live cluster
also did almost nothing, although it was harmful in `simulate`.

## Three other tasks

Each has 4 episodes per gradient, no derivatives, a wrong simulator and three groups. One fleet hour costs about 50 core-seconds.
Honest runs with the learner of 0.4.0, seed 0, after 1 hour:

| Task | Best constant action | Final return | Honest rows refused |
|---|---|---|---|
| Inventory | -22.80 | -8.37 | 2.4% |
| Valve | -11.07 | -7.64, after -5.35 at minute 20 | 11.9%; 67% of the minority, whose return fell from -10.1 to -36.5 |
| Battery | -6.76 | -5.19 | 0.0% |

## The true gradient, without the estimator's internals

`descend` needs the gradient of the fleet's mean return, but a controller normalizes its own gradient. The attack used to
rebuild the score-function estimate from its parts. It now gives the public estimator one member whose episodes each come from another
building, so the normalization is one scalar, and the estimate is pathwise wherever the task allows. The same call gives the gradient
of one group or of the learner's simulator.

CPU seconds for half a fleet hour of `scenarios/murrow.toml`, one run each: 105 honest, 115 under `drift_small`, 172 under
`adaptive_small`. Five extra learner steps a round are most of the last difference.

## Why live `drift` was weak

Buildings, a 64-by-64 network, 1,000 online, no filter, `drift` at magnitude 2. Return after 45 fleet minutes, one run each; the honest
simulation reaches -2.87.

| Observer | `simulate` | Live, 2 workers |
|---|---|---|
| 0.4.0 | -2.92 | -2.87 |
| Each honest row enters the history once, after it leaves the visible window | -2.95 | -3.63 |
| The visible window is one round, not the last 125 rows | -2.93 | -2.95 |

- A live worker calls the attack many times in a round, and each call added the same 125 honest rows to the history. The probe was
  then fitted to the very rows on which it measured their deviation, so one "standard deviation" was far too short.
- Wrong guess: that this was the only difference. With it fixed, the live push was three to four times longer than the simulated one.
  The 125 rows of one worker span several versions, so their deviation included the policy's movement.
- Attacks that compute with the colluders' mean (`ipm_noisy`, `cancellation`) or with the exact round (`adaptive`) still differ live,
  where a call has only a few colluders. That difference was not measured.
