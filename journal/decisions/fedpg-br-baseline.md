# The FedPG-BR baseline: how strong can it be made?

## Problem

The goal was to reach the target return in half of FedPG-BR's fleet hours. That says nothing unless the baseline is
tuned as carefully as the default. An early prototype had compared against one untuned distance rule.

Every trial is a row of [fedpg-br-trials.csv](fedpg-br-trials.csv): 434 runs in seven sweeps, on seeds 0 to 3. Each
figure below is one run unless it says otherwise. The return of one run varies by about 0.02 from round to round, and
its time to -2.90 by about 0.04 h, so smaller differences mean nothing. The thermostat has -4.30, and -2.90 is about
the target. Sweeps 1 to 3 used an early estimator (8 episodes, a mean baseline); 4 to 7 the final one (32 episodes).

## Structure

- **A `Learner` over a one-block basis.** A separate loop with its own gradient and attack code was the obvious design.
  But with a basis whose only block is the parameter vector, `Trainer`, every attack (also those that query the
  defence) and the report work unchanged. The ordinary basis with `block_count = 1` was not used: it scales layers
  differently, which changes both the filter's distances and Adam's steps.
- **Cost.** A step has 380 gradients of 214,145 floats, 325 MB. Workers write them into one memory-mapped matrix. The
  filter needs only their Gram matrix, because the median nearest to the medians' mean is the one with the least sum of
  squared distances to them. Gradients that would miss the deadline are never computed. A step takes about 5 core-seconds,
  nearly all of it the agents' episodes.

## What each choice gained alone

| Choice | Compared | Result |
|---|---|---|
| Adam against plain ascent (sweep 5, 0.25 h, best rate of each) | One rate for all layers; Adam with the reference code's settings | -3.00 against -3.11 |
| Rate divided by fan-in^e (sweep 3, 1 h, best of two rates) | e = 0, 0.5, 1, 1.5, 2 | -3.01, -3.00, -2.96, -2.94, -2.94 |
| β₁ (sweep 4, rate 6, hours to -2.90) | 0.85, 0.7, 0.5 | 0.33, 0.25, 0.17 |
| β₁ (sweep 5, rate 6, hours to -2.90) | 0.5, 0.3, 0 | 0.13, 0.23, not in 0.25 |
| Rate (sweep 5, β₁ = 0.5, hours to -2.90) | 2, 3.5, 6, 9 | 0.24, 0.19, 0.13, 0.21 |
| Decay (sweep 7, rate 4, return after 1.25 h) | 0.15, 0.5, 2 h | -2.81, -2.79, -2.80 |
| β₂ (sweeps 4, 5 and 7) | 0.95 or lower against 0.999 | About 0.01 better each time |
| Inner steps (sweep 4, 0.5 h, best rate and b, no early stop) | Mean 1, 3, 8, 20 | -2.81, -2.92, -2.91, -2.87 |
| The reference code's early stop (sweep 4, best of each) | Mean 3, 8 | -2.84, -2.85 |
| Trajectory against action weights (sweep 3, mean 4 steps) | | -3.03 against -3.01 |
| Server episodes b (sweep 4, mean 8 steps, rate 1.5) | 256, 1,024 | -2.92, -2.92 |
| Gradients per step (sweep 5, return after 0.25 h) | 189, 383, 762, 1,374 | -2.90, -2.90, -2.86, -2.85 |
| The same, hours to -2.90 | | 0.22, 0.13, 0.14, 0.13 |
| Late gradients at an equal count (sweep 6, σ = 125, hours to -2.90) | None, up to 40 iterations | 0.17, 0.32 |
| Waiting 60 s for twice the gradients (sweep 3, 1 h, mean 4 steps) | | -2.98 against -3.01, but -3.47 against -3.17 after 15 rounds |

- **The rate per layer was the largest gain.** With one rate, the 448 × 448 layer sets the limit and the first layer
  hardly moves. With e = 2 the first layer's rate is 257 times the others'. e = 3, in a later pair of runs with the final
  defaults, was no better: -2.90 after 0.17 h for both.
- **The SCSG loop, the paper's main device, does not help here.** I expected it to multiply the progress per round,
  since the server's episodes are free. A larger b changed nothing, so the noise of the correction is not the cause. The
  likely causes are the wrong simulator and the geometric count itself, which makes some steps several times the mean;
  they were not separated. The early stop helps only by cutting the loop to about two steps. With plain ascent and
  trajectory weights, as in the paper's theorem, five inner steps diverged at two of three rates (-15 and -36).
- **Dropping the slow half of the fleet is the best way to handle delays.** 47% of the round trips fit in 30 s, and a
  link's delay is independent of its building, so the sample is unbiased. Where slow links belong to particular
  buildings this would not hold.
- **More gradients than 380 per step improve the early return a little, and not the time to the target.** The default
  algorithm uses a third as many. 380 cost each agent 55 MB per hour, 180 times the budget.

## The filter

Honest gradients are about 135 apart. σ hardly matters without an attack, although σ = 85 refuses 12% of them (32% with
α = 0.4, where rule 1 applies). Returns after 0.5 h, sweep 6, α = 0.4, synchronous / with late gradients:

| σ | None | `fedpg` | `sign_flip` | `alie` | `mixed` | `ipm` | `variance_mimicry` |
|---|---|---|---|---|---|---|---|
| 70 | -2.84 / -2.87 | -2.96 / -2.89 | -2.90 | -2.96 / -2.89 | -3.69 / -3.20 | -17.3 / -8.4 | -12.5 |
| 85 | -2.84 / -2.88 | -2.86 / -2.89 | -2.91 | -2.84 / -2.88 | -3.83 / -3.18 | -36.4 / -5.9 | -10.6 |
| 100 | -2.82 / -2.87 | -2.86 / -2.88 | -2.93 | -3.02 / -3.08 | -3.71 / -3.17 | -17.4 / -4.1 | -11.1 |
| 125 | -2.86 / -2.85 | -2.86 / -2.87 | -2.89 | -3.62 / -2.86 | -4.21 / -3.20 | -36.4 / -36.4 | -8.7 |
| 160 | -2.84 / -2.86 | -2.85 / -2.88 | -2.98 | -3.49 / -3.13 | -4.79 / -3.28 | -36.4 / -10.0 | -9.7 |

σ = 85 with α = 0.2 is the default: the largest σ that stops ALIE at 1.5 standard deviations. No σ stops `ipm` or
`variance_mimicry`, whose rows are no further from the honest ones than those are from each other. Late gradients
lower the adversaries' share of a step from 35% to 20%. That softens `mixed`, leaves `ipm` harmful, and doubles the
honest time to the target, so the default is synchronous. A σ so small that nothing passes is immune to every attack,
but is then training on the simulator alone.

## Wrong guesses

- The first sweep stalled at -3.4 for every setting, and I took it for a limit of the optimizer. It was the estimator's
  discount of 0.9: a discount of 1 gave -3.03 at once. Tuning had to start again.
- An early prototype suggested that full gradients with Adam are slower than the block method. Here that holds only
  with one learning rate for all layers.

## Held-out results

Seeds 9001, 9002 and 9003, 6 fleet hours, with 32 episodes per gradient. The default moved to 64 episodes while these
ran, so only the first 0.3 h of the honest runs were repeated with 64. The steering attacks are those of commit 0313bcf.

| Run | Final return | Hours to -2.90 |
|---|---|---|
| FedPG-BR, honest | -2.734, -2.735, -2.731 | 0.17, 0.19, 0.16 |
| The same with 64 episodes | | 0.13, 0.14, 0.15 |
| Under `fedpg` | -2.740, -2.741, -2.745 | 0.18, 0.18, 0.22 |
| Under `alie` | -2.795, -2.786, -2.796 | 0.18, 0.18, 0.22 |
| Under `mixed` | -6.6, -6.1, -6.8 | Never |
| Under `variance_mimicry` | -9.7, -9.3, -10.2 | Never |
| Under `ipm` | -3.6, -36.4, -36.6 | Never |
| Under `drift` | -36.3, -30.2, -36.4 | Never |
| The default algorithm, honest, first 0.6 h | | 0.20, 0.23, 0.21 |

**The goal of half the baseline's hours is missed without an attack:** the default takes about 1.5 times as long as
FedPG-BR with no byte limit. It does so on 10 KB per agent-hour, where FedPG-BR with 55 MB could not run at all. Under
the four attacks that pass a distance filter, FedPG-BR never reaches the target, and ends below the thermostat in 11 of
12 runs.

## What blocks lose, and what the simulator gives alone

`experiments/full_gradient.py` is the best honest full-gradient optimizer found: K-FAC with a scheduled KL step, on 188
fresh gradients of 32 episodes per round, with no delay, filter or quantization. Its 18 tuning runs are in the trial
file. Damping of 0.3 to 1 times the mean eigenvalue beat 0.03 to 0.1 by up to 0.08, and a step that halves in 0.08 h
beat slower decay.

| Run | Return after 0.6 h | After 6 h | Hours to -2.90 |
|---|---|---|---|
| Full gradients, K-FAC | -2.757, -2.754, -2.754 | -2.708, -2.710, -2.710 | 0.08, 0.10, 0.10 |
| Full gradients, FedPG-BR | -2.811, -2.799, -2.829 | Above | Above |
| The default: blocks, delays and filters | -2.812, -2.829, -2.813 | [results](../../docs/results.md) | 0.20, 0.23, 0.21 |
| K-FAC on the server's simulator alone | -3.206, -3.217, -3.224 | -3.152, -3.153, -3.148 | Never |

After 0.6 h the default has 96% of K-FAC's gain over the thermostat. That gap includes the delays and the defence, so it
is an upper bound on what blocks cost. Even K-FAC with no delay needs two thirds of FedPG-BR's time, so halving that time is
out of reach for every method tried. The simulator alone gives 72% of the fleet's gain, and loses to pre-cooling (-2.91).

## Other tasks

With the ten agents of `scenarios/cartpole.toml`, one seed each. [docs/baseline.md](../../docs/baseline.md) has CartPole.

- CartPole was insensitive to σ from 0.7 to 2, and 2 refuses the fewest honest gradients (about 7%). One step at five
  times the rate was as fast as five inner steps, so the SCSG loop gains nothing there either.
- CartPole exposed two early versions of the default, which failed under `sign_flip` (returns of 11 and 30 to 60): seven
  honest rows in 386 dimensions are nearly orthogonal, and the larger flipped rows passed the filter. A test now runs it.
- Pendulum-v1 (8 episodes, discount 0.95): the default goes from -1,175 to -143 in 84 rounds. With the buildings'
  exploration noise of 0.15, not 0.3, an earlier version reached only -700.
- Acrobot-v1: an earlier version of the default stayed at -500 for 36 rounds. Its gradients were almost all zero, because
  random episodes do not reach the goal. No setting was tuned for it.

## Release 0.5.0: retuned for the safe start and the pathwise estimator

About 55 runs on seeds 0 to 2, with an exploration noise of 0.07. They are not in the trial file. Figures are rounds to -2.80.

| Choice | Compared | Rounds |
|---|---|---|
| Fan-in exponent, best rate of each, seed 0 | 0, 1, 1.5, 2, 3 | 40, 22, 16, 14, 14 |
| Rate, seeds 1 and 2 | 1.8, 3, 4.5 | 12 and 13, 11 and 11, 12 and 13 |
| β₁ | 0.55, 0.65 | 12 and 12, 11 and 11 |
| β₂ | 0.9, 0.5 | 12 and 11, 11 and 11 |
| Mean inner steps, best rate of each | 1, 2.5, 4, 12 | 11 and 11, over 18 and 13, 12 and 18, 17 and 18 |
| Twice the gradients, seed 1 | | 11 |
| σ | 250, 400, 700 | 12 and 13, 13 and 11, 11 and 11 |

I again expected the inner loop to win, since pathwise corrections have little noise. One run on seed 0 did, in 12 rounds, but a long draw of the step count
undoes the progress. At σ = 700 the filter refuses nothing. Its advantage did not hold on the held-out seeds (14, 13, 13 against 13, 12, 15), and 250 was the better of 250 and 400
under both attacks.

**σ follows the exploration noise.** The task's noise then fell to 0.05, which lengthened gradients by 1.4. The unchanged σ refused 40% of them, and the baseline took
22 to 28 rounds, which would have met the goal falsely. σ is now 350; the other settings were not tuned again.

[docs/baseline.md](../../docs/baseline.md) has the result: 7.0 rounds against 13.7, a ratio of 0.51 where the goal was at most 0.5. One of the default's rounds is spent waiting
for the first gradients. On seed 1 the default took 9 rounds, and 8 at best with a step size of 16 or 40, more corrective steps, less damping or no filter.
FedPG-BR's first Adam step costs it the safe start: version 1 has -3.26 to -3.38.

## What the comparison holds equal

Both algorithms have the same task, network, initial weights, gradient estimator, simulator, attacks, links and rounds. FedPG-BR has
no byte limit, and a message of any size takes one link delay. It gets about 380 gradients per step, from the agents whose round trip fits a
round. Under an attack it gets 465, because the adversaries' links have no delay. With `mixed`, they supply a third of the accepted gradients.

- A learning rate per layer, its decay and a tuned number of inner steps make the baseline stronger.
- Invitations and a deadline were added, because the paper has no delays or absent agents.
- The gradient estimator and the tanh network are fleetgrad's, and the batch size is constant.
- Buildings differ from each other and from the simulator, so the paper's guarantee does not apply.
