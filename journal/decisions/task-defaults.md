# Default settings for other tasks

## Problem

The defaults were tuned on the buildings. The water heater needed `step_size = 0.5`, a tracking task oscillated at a lag of 12,
Pendulum needed a discount, and Acrobot did not learn. A review with a one-step bandit and a corridor found that sign flipping
by 20% of the agents reversed training, and that fleets of 10 and 100 paused in most rounds.

Figures are single tuning runs. Gymnasium tasks have a 64 x 64 network and 50 agents with 8 episodes each; Acrobot has 24 with 4.

## Steps that overshoot

The wrong guess was that the heater's step size was too large. Its collapse, from -1.54 to -3.56 in one round, was one corrective
step with a predicted divergence of 0.016 and a measured one of 0.50. Without corrective steps it learned monotonically.

Two rules followed. A corrective step is no longer than the first. And the simulator measures the second derivative of the return
along each long step, which is shortened if the fleet's slope then predicts a loss. That check alone removed the collapse. Its
inner point is at a quarter of the step: at a half, a return that had already fallen looked convex.

Measured curvatures: buildings 0.01 to 0.08, tracking 0.8, heater 0 to 2 from one version to the next.

## Dense rewards at long lags

Tracking task, gain after 120 rounds, and in parentheses the lowest gain at any tenth round:

| Rule | Lag 12 | Lag 30 |
|---|---|---|
| Step at most 1 / c, with c a running mean of the curvature | 0.12 (-0.74) | -1.88 (-1.95) |
| c is the recent peak | 0.86 (0.07) | 0.22 (-1.18) |
| Plus the ridge in the staleness correction | 0.78 (-0.09) | 0.89 (-0.70) |
| Plus a damping that decays 13 times more slowly | 0.98 (0.86) | 0.96 (0.85) |
| Peak, and a step of at most 1 / (c (1 + lag c)) | 0.99 (0.84) | 0.96 (0.79) |
| Both of the last two (chosen) | 0.99 (0.91) | 0.96 (0.91) |

The peak must be forgotten quickly at short lags. At 5% a round, one outlier held Pendulum at -551 after 42 rounds, against -198 at 30%.

## Steps that are too short

Pendulum's steps had a divergence of 0.001, but consecutive aggregates had a cosine near 0.2. Return after 33 versions:

| | Step size 6 | Step size 24 | 6, with a multiplier that follows the cosine |
|---|---|---|---|
| Discount 1 | -734 (after 45) | -777 | |
| Discount 0.98 | -671 | -195 | -447 |
| Discount 0.95 | -578 | | -200 |

It needs both. The multiplier starts at 4 and returns to 1 when the cosine is below 0.1, on the buildings within about 40 versions.
A threshold of 0.05 was 8 rounds faster on Pendulum, but is nearer to the cosine that a persistent bias can produce. The discount
follows the episode length. That is a rule of thumb: a task of 288 steps that must look half a day ahead needs `discount = 1`.

## Discrete actions

The Fisher trace is 0.07 to 0.4, against 20 for the buildings, so every step was cut at the limit on coefficient changes, with a
divergence of only 0.01. The features rotated so fast that stale rows had 3 to 5 times the predicted norm.

| Change | Result |
|---|---|
| The ridge is that of a trace of at least 3 | The 10-agent bandit reaches 0.98 in its first step. With 10, Pendulum had -785 against -628 |
| A step changes coefficients by at most 0.15 instead of 0.5, in root mean square | Acrobot no longer fell from -95 back to -500. Buildings unchanged |
| Scaling the staleness correction down to the measured divergence | No difference; removed |

## The metric repair was an attack surface

It was triggered by the rows' norms, which a strong signal raises too, and took its covariance from the round's unfiltered rows. Flipped
rows then put a large eigenvalue along the honest mean. The 1,000-agent bandit ended at 0.07 under attack, and now ends at 0.98.
The trigger is now the distance from the median row, net of encoding noise, and the covariance comes from accepted rows of earlier
rounds. Below 20 rows there is no repair, because flipped rows are accepted there.

## Sparse rewards

About 1% of Acrobot's random episodes reach the goal, so most gradients are exactly zero, and the others could all be adversaries'.
The learner now follows its simulator in that one case. Acrobot reaches about -100 within 15 to 35 rounds on most seeds. With 32
simulator episodes a round it can also wander where no episode succeeds; one of six runs with 16 episodes per gradient was still at -500 after 36 rounds.
At first those rounds counted as oscillation, and left the step size at 1.

MountainCarContinuous is not solved. Random actions do not reach the goal and every action costs, so it learns to do nothing.

## Small fleets

A window of 8 rounds and a minimum of 32 rows let 100 agents commit 25 to 33 versions in 120 rounds. Both now follow
`fleet.online_count`, and 10 or 100 agents commit over 110.

Ten agents remain weak under attack: with two of about seven rows flipped, the bandit swings between 0.54 and 1.

## Held-out results

Commit 12e3780, default `[learning]` settings apart from the episode count. Final returns on seeds 7101 to 7103:

| Task | Agents, episodes | Rounds | Best constant action | No attack | `mixed` |
|---|---|---|---|---|---|
| Water heater | 200, 8 | 120 | -2.54 | -1.29, -1.31, -1.34 | -1.29, -1.30, -1.53 |
| Pendulum | 50, 8 | 90 | -1,200 | -154, -149, -160 | -146, -149, -140 |
| Acrobot | 24, 8 | 60 | -500 | -81, -83, -85 | -82, -97, -93 |

No heater version fell below the constant action after first passing it. With every default, so the 448 x 448 network and 64 episodes, ten
agents and seed 7101:

| Task | Rounds | No attack | `sign_flip` |
|---|---|---|---|
| CartPole | 18 | 500 | 500 |
| Acrobot | 14 | -88 | -94 |
| Pendulum | 60 | -142 | -194 |

These runs refuse 1% to 6% of honest submissions with no attack.

## Release 0.5.0: LunarLander and the defaults that follow the task

Ten agents got -11 on LunarLander-v3, where the FedPG-BR paper has about 200. These are single runs with 16 episodes per gradient, on
seed 1, with the rollback disabled. The return is the greedy policy's over 20 episodes, and swings by 100 between versions.

| Observation scale | Other change | Return (round) |
|---|---|---|
| The bounds | | -295 (48) |
| The bounds | An eighth of the minimum ridge; a fortieth, with a tenth of the damping | -149, -198 (48) |
| 1 | | 105 (30) |
| 1 | No filter; no covariance shrinkage; no corrective shortening | 222 (27), -92 (30), -44 (36) |
| Narrowed | | 62 (21), 271 (60) |
| Narrowed | A third of the step size | -47 (21), 272 (60) |
| Narrowed | Discount 0.99 instead of up to 0.996 (chosen) | 224 (21), 271 (60) |

**The cause was the adapter, not the step**, which I had suspected first. The environment declares velocities within ±10, and their spread is 0.6, so
the policy saw inputs of 0.06. A block has one coefficient per neuron, and so cannot raise the weight of one input alone. A scale is now narrowed when
sample episodes use under a quarter of it. The first rule divided MountainCar's velocity bound by 16, although a good policy reaches that bound; hence
the floor of 0.5. The rule still depends on the units, and on random actions visiting typical states.

**The rollback first judged the greedy policy.** That of a nearly uniform softmax fell from -164 to -362 in one honest step, and training paused for 20 rounds.
HalfCheetah's greedy return starts at 0, so its tolerance was near 0 and was exceeded twelvefold. The check now uses the exploring policy.

**Episodes per gradient.** A limit of 16,000 steps gave Acrobot 32 episodes. Few agents then see a reward, and two sign-flipping agents held one seed of
five at -500 for 30 rounds. With 64, all of four seeds, that one included, passed -100 within three rounds. The limit is 32,000. The weakness remains for
sparser rewards: zero rows do not outvote anyone.

### Lower exploration noise was not kept

The noise was a function of the version, and rows were rescaled to keep their covariance. Mean returns of 100 agents after 120 rounds:

| Task | Seeds 1 to 5: constant | Divided by √(1 + version / 20) | Seeds 9001 to 9003: constant | Variance halved at versions 15 and 45 |
|---|---|---|---|---|
| Battery | -5.16 | -5.05 | -5.16 | -5.04 |
| Water heater | -1.32 | -1.33 | -1.28 | -1.34 |
| Valve | -4.42 | -4.32 | -4.36 | -4.31 |
| Battery under `ipm` | | | -5.18 | -5.06 |
| Valve under `ipm` | | | -4.42 | -4.98 |

The tuning seeds suggested a free gain. On the others, the heater and the attacked valve lost on every seed, so the schedule was removed. The commit "Halve
the exploration variance at versions 15 and 45" has it. Where a task gains, `training update` can lower `policy.action_std`.

### Held-out runs, and a bound that was too tight

[own-model.md](../../docs/own-model.md) has the results. Seeds 9001 to 9003 had 202, 7 and 266 on LunarLander after 60 rounds; the last two were continued to
120. With 16 episodes instead of 32, all three had 262, 197 and 272 after 120 rounds, and HalfCheetah had 2,355, 2,381 and 3,161 after 60. No run rolled back.

CartPole on seed 9002 refused 16% of the honest rows. Under `sign_flip` it refused 37%, and then paused for the rest of the run at a return of 347. The norm bound
came from simulator rows of four episodes, and a row's signal grows with the square root of its episodes. The bound now grows by that factor,
and both runs end at 500 with no refusal.

## Gymnasium results and version 0 in 0.8.0

These runs have ten honest agents and no ranges. Each figure is the final return of one seed, 9001 or 9002. No run had a rollback.

| Environment | Rounds | Return |
|---|---|---|
| LunarLander-v3 | 84 | 260 |
| Pendulum-v1 | 60 | -144 |
| Acrobot-v1 | 60 | -85 |
| CartPole-v1 | 60 | 500 |

With two agents under `optimal_reversal`, Pendulum-v1 has -137 after 72 rounds.

Imitation runs on your simulator, so wrong ranges give a worse version 0. If a building job has any `[environment.simulator]` key, the default schedule is first tuned on that simulator, which takes about 10 s.
In both stages, a quarter of the tariffs and events are random. Without such a key, the schedule and the buildings are the built-in ones.
