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

## Attacks on the trusted corrective steps

The first learner with trusted steps and a spectral gain (c323901) held against every attack above. One reason was that optimal rows form one group, which
kept 3% of its weight. All runs below are `year.toml` at full size without nameplates, for one hour, with one run per cell. Differences under 0.02 are noise.

### Graded amplitudes

The coalition test compares the scores at the top 3.5%, 7%, 14% and 28% of the rows. If the amplitude falls a little at each, no pair shows a gap. The honest
mean has a norm of 0.1, much of it sampling noise, and variance along a direction between that mean and the target rotates it towards the target.
Drift weights do not enter the covariance, so they do not prevent that. The fleet direction along the target, over ten recorded rounds:

| Amplitudes | Coalition weight | Along the target |
|---|---|---|
| 1, 1, 1, 1 | 0.03 | -0.002 |
| 1, 0, 0, 0 | 1.00 | 0.022 |
| 1, 0.6, 0.3, 0.15 | 1.00 | 0.030 |
| 1, 0.8, 0.55, 0.3 | 0.31 | 0.011 |

| Change (seed 71) | Result |
|---|---|
| A smooth model of the drift weights in the solver | About 0.034 along the target, but within noise in three pairs of whole runs |
| The best of four amplitude lists in each round, on a copy of the learner | `graded_costliest_episodes` in July retains 0.967 instead of 0.980 |
| `limit_drift`, which reads the learner's secret draws | 0.943 instead of 0.962. Outside the threat model, so left out |
| Scaling the target by the fleet's gain, which is optimal for one step | We expected it to be best everywhere. It is weaker on rare targets: the workshops retain 0.91 instead of 0.74, and event load rises 8% instead of 12% |
| Avoiding the directions of simulator members (`simulator_ridge`) | Weaker: the workshops retain 0.79 instead of 0.69 |
| Declaring the oldest version | No change at 20% (0.955 and 0.953) |
| Starting the solver within the drift limits; 80 iterations instead of 20 | No change |
| Harming the simulator's return, to force rollbacks | None in 118 runs without or with 20% adversaries: `simulator_fall` stayed below 0.08 |

### Results

Cells have the retained gain on 16,000 episodes and the added event load, or the workshops' retained gain. The fleet's date is January.

| Learner | `graded_no_preparation` | `graded_cooling_events` | `graded_minority` |
|---|---|---|---|
| Gains 0.05 to 2.5, 128 members (seed 71) | 0.932, 11.6% | 0.953, 9.0% | 0.68 |
| The same with `fleet_weight=0.5`, whose honest gain is 1.83 instead of 1.88 | Not run | 0.999, 4.6% | 0.90 in July |
| Gains 0.03 to 1.5, and 85% of the members chosen by votes | Not run | 0.958, 6.8% | 0.71 |
| 8e6c3c9: 256 members, half chosen by votes, a gain of 0.01 in rare states (seed 74) | 0.984, 1.5% | 0.990, 2.0% | 0.92 |

With 70% adversaries, `optimal_descent` took the first learner to a gain of 1.23 after 15 minutes, below version 0's 1.29, with no rollback.
On 8e6c3c9, its lowest later evaluation is 1.57.

### Votes

Votes for members have no weights, so a row that is the target direction itself votes in full. Against the third learner of the table, 13 such attacks
retained at least 0.985, and 0.93 for every type. Six of them sent real gradients of the most harmful members instead, which was no stronger.
We kept the one that added the most event load, 2.7%, as `member_voting`.

Graded rows vote more sharply if their noise lies in the Fisher matrix's null space: their cosines with the members then correlate 0.84 instead of 0.62 with the
target's. On 8e6c3c9, the workshops then retained 0.89 instead of 0.92, but `graded_no_preparation` retained 0.997 instead of 0.984. We left it out.

### One step against its bound

`python experiments/step_bound.py fleet.attack=graded_costliest_episodes hours=0.75 seed=72` measures 90 rounds. The first theorem bounded only `e = d - P h`,
and the manual called that what adversaries can add. But they also choose `P`: the attack changed `d` by 1.85 times that bound in the median round, and by up to 4.5 times.
The ball in docs/algorithm.md includes `P`. On 8e6c3c9 its median radius is 0.068, and the attack reaches 76% of it, and 85% at most.

## An independent check of the proofs

The ball is correct. In 1,500 random rounds through `aggregate_rows`, with 5 to 384 rows, up to 70% adversaries and some refused rows, `d` reached 0.9999 of the radius and never left it.
We repeated that after the covariance was rewritten. Four statements around it were wrong or incomplete:

| Statement | Finding |
|---|---|
| Adversaries shift the honest weights "through the medians" | Also through the coalition search. On `year.toml`, graded rows moved `h` by 0.03 in the median round and by up to 0.076, where its norm is 0.12 |
| They control an interval of `t c` times the gain and the diameter | Only for a given `t`. Stage 8 takes `t` from `d`, and `t` also scales the trusted part. In single rounds the attack halved or doubled it |
| A plain mean allows 0.22 | That compared a displacement with a radius. The radius is the adversaries' share |
| `loss_bound` has 97.5% confidence | Against 38,400 episodes, it held in 83% to 99% of checks of versions that had lost return. A sample that lacks the few costly days has both a low mean and a low variance |

The first six rounds of a full-size run have 475 to 919 rows, so the theorem does not cover them, and 27% to 40% of those rows are adversarial.

## Attacks on the scaled direct term and the votes

[margin-on-homes.md](margin-on-homes.md) made the direct term ten times smaller on buildings, so we aimed at the votes. Each cell is the lowest retained gain of one run on seed 9311, from 20 minutes on.
Runs lasted 0.3 to 3 hours. Two similar policies on homes differ with a standard error of 0.017 on 16,000 episodes, which the first screen used. The others used 32,000.

| Strategy | 75% retained, an interim homes model: homes; year | e5a319c: homes; year | Weighted, shrunk votes with a memory: homes; year |
|---|---|---|---|
| `graded_cooling_events` | 0.953 | 0.973 | 0.968 |
| `graded_descent` | 1.012; 0.985 | | |
| `graded_discomfort` | 0.949; 0.992 | 0.978 | 0.971 |
| `graded_measured_descent` | 0.932 | 0.990 | |
| Pulses: push the opposite way, and then towards the harm for the 5 to 14 rounds before an evaluation | 0.996; 0.983 | | |
| Graded rows whose noise carries votes | 0.952; 0.975 | | |
| Equal votes for members that persistently favour event load | **0.943**; 0.980 | 0.984 | Not run; 0.998 |
| Such votes with noise, for up to six targets | | 0.973; 0.977 | 0.990; 0.981 |
| Votes for the members that least resemble the fleet | | 0.996; 0.984 | |
| Noisy votes below the learner's secret drift limits (`voting_*`) | | | 0.977; 0.979 |
| The same, with real members' rows as the noise | | | 0.980; 0.981 |

- A member's row mostly reflects its days, which are drawn anew. So `voting_*` regresses a member's harm on one set of days on its row from another.
  Equal votes had no coalition weight but counted in full, and the gain was still falling at 0.943. Weighting and shrinking the votes removed that.
- **Wrong guess:** that pulses would turn the drift weights against the honest rows, which continue the earlier change when they oppose the harm. They were no stronger than a steady push.
- No strategy broke the margin of the final design in these screens. With 70% adversaries, noisy votes kept 0.976 on homes and 0.954 on `year.toml`.
- When the learner began to take its drift limits from new members only, `limit_drift` still used all members. We corrected it before the matrix, because it could have weakened `subgroup` and `voting_*`.
