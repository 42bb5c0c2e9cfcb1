# Staleness

## Problem

With every link at 300 to 600 s each way, a gradient is 20 to 40 versions old, and uncorrected training oscillates.

## The treatments compared

`python experiments/staleness.py TREATMENT [--min-delay-seconds 300] --seed N`, on the small network with an honest
fleet. Gain over the thermostat after 720 rounds, on seeds 11 and 12, which were not used for tuning:

| Treatment | Delays of 0.5 to 600 s | Delays of 300 to 600 s |
|---|---|---|
| None | 1.573, 1.558 | 1.039, 0.502 |
| Discard rows older than the median | 1.568, 1.562 | 1.169, 1.124 |
| Importance weights over whole episodes | 1.572, 1.573 | 1.436, 1.518 |
| Fisher control variate (chosen) | 1.567, 1.567 | **1.532, 1.519** |

With mixed delays the treatment does not matter. With long delays the control variate keeps 0.97 to 0.98 of the gain.

Importance weights did much better than expected, and were ahead of the control variate for 480 rounds. The likely
reason is that the concentration filter clips the rows whose weights explode. One seed then fell from 1.519 to 1.436.
The script also gives them what the product cannot: each agent's trajectories and the current policy in one place.

## Forms of the control variate that failed

Tuning runs with long delays; the final form is at 1.29 after 120 rounds.

| Form | Result |
|---|---|
| The exact change of the outputs, times the current Jacobian | Fell from 0.5 to -1.2 by round 30; 0.4 to 0.8 after 480 |
| The same with a ridge term, or with the step size divided by the lag | 0.05 to 0.43 after 120 |
| No control variate, step size divided by the lag | 1.10 to 1.32 after 480 |
| Differences of paired simulator gradients, summed over versions | Faster for 20 rounds, then the same (1.46 after 480), for two more simulator passes a round |

The exact form (commits 30c08e4 and 48310b4) looked like the better model. The probable cause of its failure: a stale
gradient is also expressed in stale features, and coefficients can move far enough to match it without changing the
outputs. The Fisher matrix times the change of the coefficients resists that movement too.

At full strength the control variate slowed the first rounds under mixed delays (1.34 against 1.40 after 40), where
short lags need no correction. Hence the factor `lag / (lag + 4)`. Weighting rows by the divergence of their base gained
0.04 there. The weight is relative to the round's median, since attackers can declare any base.

## Cost of a step

One core of a busy 32-core AMD EPYC, default network, synthetic rows, in seconds:

| Rows | Before the round closes | After it |
|---|---|---|
| 125 | 0.11 | 0.02 |
| 375 | 0.12 | 0.05 |
| 3,000 | 0.15 | 0.18; 0.59 with two corrective steps |
| 50,000 | 0.55 | 3.6, with 1.6 GB |

A new learner's first step took 0.22 s in all with 125 rows. Base policies are evaluated at lags 1, 2, 4, ... and
interpolated, so that 60 distinct base versions cost seven forward passes.

## Long delays, again

The product kept only 0.948 with every delay in 300 to 600 s, and paused for 89 rounds. A gradient returns after about 36 versions, so
6 hours hold only 18 rounds of feedback. Figures are gains of `scenarios/murrow.toml` with those delays, on seed 1.
[time-to-target.md](time-to-target.md) has the changes that cut the pauses to 59.

Longer early steps first made it worse: 0.78 after 2.5 hours, oscillating. The control variate did not resist movement in the null
space of F, and the damping decayed with every version although nothing new had arrived.

A 96 x 96 network after 6 hours, without the reputation filter:

| Assumed curvature | Ridge in the control variate | A version counts as | Other | Gain |
|---|---|---|---|---|
| 0.03 | Yes | 4 / lag of a step | | 0.948 |
| 0.02 | Yes | 4 / lag | | 0.952 |
| 0.012 | Yes | 4 / lag | | 0.951 |
| 0.02 | No | 4 / lag | | 0.954 |
| 0.02 | No | 10 / lag | | 0.958 |
| 0.02 | Yes | 10 / lag | | 0.900 |
| 0.02 | No | 4 / lag | Step size decays 3 times more slowly | 0.968 |
| 0.02 | Yes | 4 / lag | Floor of the step size 0.2 instead of 0.07 | 0.970 |

So the end of the run was limited by the step size's floor, which had been tuned for mixed delays. It now rises with the lag. The
ridge makes no difference on this network.

The default network after 6 hours, without the reputation filter. Differences of 0.005 are noise:

| Floor times | Ridge | Gain | Hours to target |
|---|---|---|---|
| lag / 10 (chosen) | Yes | 0.979 | 2.5 |
| lag / 10 | No | 0.961 | 2.5 |
| lag / 15 | Yes | 0.973 | 2.5 |
| lag / 6 | Yes | 0.976 | 3.0 |

The first reputation filter locked in here: it refused a fifth of the honest rows, which kept those buildings badly served and so
distant. Such runs ended near 0.92.
With the filters of commit 12e3780, all of them on, seed 7101 ends at 0.974 and reaches the target after
2.75 hours. It pauses for 68 rounds and refuses 5.3% of honest submissions.
