# End the calibration's thresholds once a range is off, and pay for its cost with a cache of days

## `programme`

It reached only 0.89 of the oracle's gain, and 0.80 under attack. The committed quantiles showed why: the tariff had moved, but the events stayed at their range. Only probes reach
a positive probability of other events, so their signal was below the threshold. The thresholds ended at a distance in deviations of a row, and a tariff whose probability has passed 1 adds nothing to that distance.

Gains after 70 rounds, with 95-unit layers, seed 101 and no coordinator, where `year` has 1.75. Single runs, so differences of 0.03 mean little.

| Change | Honest | `calibration_reversal` |
|---|---|---|
| None | 1.46 | 1.42 |
| No thresholds at all, which costs right ranges 0.05 under attack | 1.60 | |
| **No thresholds once `range_error` exceeds 1** | 1.62 | |
| That, and probes twice as wide for all ranges | 1.61 | |
| That, and defaults of `[-1, 0]` for the two probabilities, limited to ±4 | 1.57 | 1.38 |
| **That, and `[-2, 0]`, limited to ±8** | 1.62 | 1.46; 1.69 after 200 rounds |
| The last, with a ridge of 0.05 and a bandwidth of 0.7 | | 1.26, and no alert |

The gain comes from the first bold row. The second only widens the probes, and is within the noise. Both defaults mean "never", and the scenario is unchanged.

## Cost

| Step on one core, with the reference | No calibration | Before | After |
|---|---|---|---|
| `year` at full size, under the profiler | 1.58 s | 1.80 s | 1.54 s |
| The tests' tracking task | 0.21 s | 0.78 s | 0.27 s |
| The tests' dosing task | 0.25 s | 1.10 s | 0.33 s |

- The decoder was not the cause on buildings. The calibration changes with each version, so the anchors' episodes missed their cache. Building each set of days once for all policies, and each member's values once, pays for that.
  The part after the round's close had 0.09 s without the calibration, and has 0.10 s.
- A user's `Task` ran once per member. It now gets arrays as its ranges' ends, if a trial gives the same episodes as scalars do. An opt-in attribute would have left every existing task slow.
- A task that needs scalars, as with `np.interp`, keeps the cost of "Before". Sharing parameters among episodes would cut it, but would correlate the episodes behind `loss_bound`, so it was not built.

## `inventory` (recorded-2 stays open)

Gains under `graded_descent`, on seed 101 without a coordinator. The honest gain is 14.2, so the goal is 13.5.

| Change | 70 rounds | 100 rounds |
|---|---|---|
| None | 12.34 | 12.59 |
| A bandwidth of 0.7 | 12.69 | |
| A ridge of 0.05 | 12.96 | |
| Both, which also raised a false alert | | 11.84 |
| `fleet_weight=0.3`; 0.5 with a ridge of 0.1 | 12.77 | 12.85 |
| A declared share of 0.04, and a sixteenth as probes | | 12.85 |
| Votes retain 0.05 of the members; 0.75 | 12.13 | 13.16 |
| Not possible in the product: only honest rows calibrate; with a ridge of 0.05 | | 13.33; 13.64 |

The runs with a value at 100 rounds only, other than "Both" and the last row, had the majority's vote. A wrong guess was that a better robust mean would suffice: even a perfect one keeps 0.94.
The attack pulls `demand_ratio` to 0.88, where the fleet has 1. The fleet's `weekday_offset` is at both ends of a periodic range, and its calibration stays bimodal.
None was adopted. The largest gain, more retained members, was not run on any other task, and similar changes caused votes-1.

## Full size, on seed 7102

These runs have the majority's vote. Those of buildings and Pendulum were ended early, so they have no gain, and `year` has no comparison with model predictive control.

`inventory` gains 14.43 after six hours, where release 0.7.0 had 13.7 on another seed. Under `graded_descent` it peaks at 12.49 after 30 minutes, and then **declines to 11.76, which is 0.82**.
So the 0.93 of a 45-minute run does not last. The cause is not known: a guess is that the calibration integrates a small bias in parameters that rows hardly reveal. Thresholds for such tasks, and rows weighted as in the aggregate, are untried.

| Run | First step with the alert | Later steps without it |
|---|---|---|
| `year`, 367 steps; `inventory` under `graded_descent`, six hours | None: the error stays at 0 | |
| `programme`, 370 steps | 17 | 0 |
| `programme` under `calibration_reversal`, 364 steps | 57 | 0 |
| Pendulum with `g` declared as 2 to 3 for a fleet at 8 to 12, 34 steps; with right ranges, 36 steps | 18; none | |
