# Targeted attacks

## Problem

Three defences in a row were broken by an attack that the suite lacked. The defence study wrote prototypes that harm chosen episodes: against
0.5.0 they took the workshops' gain from 4.6 to -218, and the mean gain from 1.94 to 1.16 through one held-out day. A candidate must be screened on
them, so they had to become built-in attacks that work on any task and do not read the learner's internals.

## Which configurations

We took the study's worst configuration for each kind of target, against any variant of the defence, which gave 17 names. We left out growing target
sets, `rewind`, `thermostat` and `last_event_hour` (gains of 1.79 to 1.85 against design A's honest 1.93), and optimal rows that only evade the push
weights (1.87 to 1.94). `ExtremeMembers` needs design B's latent parameters. `MemberSelection` read that design's dictionary; `member_selection` draws
its own 64 simulator members instead.

## The solver

The prototype ran projected gradient ascent in a QR basis of the honest rows, and put the rows' noise outside their span. No such space exists when a
round has more rows than the block has coefficients. Noise only has to be orthogonal to the shrunk direction and to the colluders' mean row, which works
for any shape. We use L-BFGS on a sphere with one more dimension, whose last coordinate is the noise's norm. On rounds of 216 honest and 54 adversarial rows of
`year.toml`, both solvers reach the same objective to five digits for four directions (0.052711 for the workshops).

## Strength against the prototypes

`year.toml` at full size for 0.5 hours, with the study's runner and 0.5.0's controllers, seed 41. Cells have the gain on held-out days, and the workshops'.
Design A has 1.86 and 4.30 with no attack.

| Attack | Defence | Prototype | Built-in |
|---|---|---|---|
| `optimal_costliest_day` | Design A | 1.64, 4.32 | 1.67, 3.99 |
| `optimal_no_preparation` | Design A | 1.69, 4.29 | 1.70, 4.09 |
| `optimal_heating_events` (the prototype has no season) | Design A | 1.83, 4.22 | 1.75, 4.31 |
| `optimal_minority_events` | Design A | 1.81, 2.63 | 1.72, -2.09 |
| `evasive_minority`, the workshops on seeds 41, 42, 43 | 0.5.0 | -100, -70, -34 | -72, -45, -38 |

The last row looked like a weaker port. But given the same targets, metric and random draws, the two send the same rows to a relative error of 7e-6,
and their own metrics have the same trace (272.6) and effective rank (400), so we attribute it to the draws. The other 12 names had no paired run.

What we tried to make them stronger (the workshops' gain):

| Change | Result |
|---|---|
| `evasive_minority` with `momentum=0.9` | -40, -36, -36: weaker |
| The same with `momentum=0.3`, or on held-out days (seed 42) | -31 and -29: weaker |
| `optimal_minority_events` with only `event_load`, on all training days, as in the prototype | 2.84 |
| The same on event days only, which we wrongly expected to help | 3.27 |
| With `descend` too, on held-out event days; 96 and 48 episodes for the action gradient | 1.01 and -2.09. We kept 48, which is cheaper |

## Cost

On a loaded machine, a round of `year.toml` takes 0.06 to 0.22 core-seconds, with a median of 0.13; `subgroup_minority` takes 0.05 to 0.07. Selecting the
targets adds up to 0.7 s once. `optimal_costliest_episodes` (0.17 and 0.22) and `optimal_decoys` (0.16 and 0.18) exceeded 0.15 in both measurements.

## The benchmark

The rarest type has about 50 of the 2,000 evaluation episodes, and these attacks harm it on a few days. One honest policy gave the workshops 2.11 on
those 50 and 4.30 on the study's larger held-out sample. Figures by type and event load therefore come from 16,000 episodes of the final policy.
