# The estimator, the network and the block basis

Figures in this entry and in `defence.md`, `staleness.md` and `step-size.md` are tuning runs, not results: one
seed unless stated, in a loop without the coordinator (`experiments/staleness.py` is a cleaned copy without the
attacks). They give the **gain over the thermostat** on 3,000 held-out days; tuned pre-cooling has 1.40. "Small"
is a 96 x 96 network with blocks of 871 coefficients, which is five times cheaper than the default.

## Problem

A colluder can shift its gradient by a few honest standard deviations without being seen. What that costs depends
on the honest standard deviation relative to the signal, so the estimator sets the margin before any filter does.

## The discount was a bias, not a variance reduction

The first estimator used a discount of 0.9 and plateaued below pre-cooling. Pushing it in the "wrong" direction
even improved it. On an early version of the task (pre-cooling 1.12), after 60 rounds:

| Discount | 0.8 | 0.9 | 0.95 | 1 |
|---|---|---|---|---|
| Gain | 0.46 | 0.72 | 0.93 | 1.09 |

Pre-cooling pays off four to ten hours later. Generalized advantage estimation with lambda 0.8 had the same fault
(1.13 against 1.45): a critic fitted on one building's few days is too poor to bootstrap from.

## Baselines

Standard deviation of the advantage, with 16 episodes and action noise 0.2:

| Baseline | Deviation | Verdict |
|---|---|---|
| Mean return at each hour | 1.21 | |
| Plus ridge regression on the observation | 0.75 | |
| The same, with features scaled by two powers of the remaining time | 0.63 | Chosen; fitted on the other three of four folds |
| Regression on the rest of the day's weather, prices and events | 0.45 to 0.53 | Needs the task to declare which observations are exogenous |
| All episodes on the same day | 0.20 | Rejected: a real building cannot repeat a day |

A first try of the hindsight regression showed 0.25. That was a leak in the leave-one-out formula.

To rank estimators without a filter, a bias of half a standard deviation was added against the running mean
gradient (small network, 180 to 240 rounds; the unbiased run reaches 1.45 to 1.49):

| Change | Gain under that bias |
|---|---|
| 8 episodes, mean baseline | 1.03 |
| Ridge baseline | 1.22 |
| Ridge baseline, 16 / 32 / 64 episodes | 1.33 / 1.41 / 1.44 |
| 8 episodes on the same day | 1.40 |
| 8 episodes, advantages clipped at 2 sigma / normalized per hour | 1.23 / 1.24 |
| 32 episodes, exploration noise correlated over time (0.5 / 0.75) | 1.40 / 1.39 |

The loss falls about as one over the episode count, and the honest run depends only on the fleet's total episodes.
So **fewer, better gradients are more robust at equal cost**. Under real colluders at 2 sigma with no collusion
filter, after 720 rounds, 188 rows of 32 episodes kept 0.93 of the honest gain, 125 of 48 kept 0.96, and 94 of 64
kept 0.97. Chosen: 64 episodes and 125 rows.

## Exploration noise

The deployed policy is deterministic, and the optimum under noise stays further from the comfort limit. Action
noise 0.3 / 0.2 gave 1.36 / 1.45 after 180 rounds; 0.2 / 0.15 gave 1.53 / 1.56 after 720. At 0.12 and 0.1 there was
0.01 more and a slower start. Pendulum needs 0.3 (-144 after 84 rounds, against -604 with 0.15), so the task
chooses. A penalty on large outputs gained 0.02 at noise 0.2 and nothing at 0.15, and was dropped.

## One coefficient per neuron

The plan cut the flat parameter vector into equal Walsh blocks. The Fisher matrix then needs a 200,000-wide outer
product per state. With one coefficient per neuron, a block's Jacobian is one matrix product per layer, and the
blocks still span every parameter. They are a frame, not an orthogonal basis: short rows repeat Walsh patterns.

## Initial parameters

Small output weights, chosen so that version 0 outputs little, force large changes in the hidden layers. Mirrored
neuron pairs give an output of exactly zero with large output weights. Default network, after 40 rounds:

| Initial parameters | Gain |
|---|---|
| Output gain 0.25 | 1.354 |
| Mirrored, output gain 0.25 / 1 / 4 | 1.359 / 1.402 / 1.389 |
| Mirrored, gain 1, biases four times larger (tanh is odd; products of inputs need offsets) | 1.416 |
| Mirrored, gain 1, hidden gain 0.7 / 1.5 | 1.402 / 1.370 |

A wrong guess: that an output gain of 3 or 10, which makes the network nearly linear, would help with stale
gradients. After 360 rounds with long delays it gave 1.41 and 1.32 against 1.46.

## Quantizer

Whitening amplifies the quantizer's noise in every direction with a small eigenvalue, so that noise sets a floor on
the damping. One scale and stochastic rounding would add about 0.047 of the variance at 4 bits (calculated). A scale
per 32 values with subtractive dither adds 0.011 (measured) for 30 more bytes, and makes every byte string valid.
