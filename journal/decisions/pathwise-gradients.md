# Pathwise gradients and shared seeds

**Problem.** Release 0.4.0 needed 64 noisy days per gradient, and a real building gives one per day. The same noise is what
attackers hid in.

## The earlier study

A prototype replaced parts of 0.4.0, on `murrow.toml` with one seed. Gain is (return + 4.303) / 1.559: tuned pre-cooling has
0.89, and 0.4.0 has 1 after 6 hours.

| Each row adds to the one above | Gain after 15 minutes | After 1 hour | Own gain at 1 hour |
|---|---|---|---|
| 0.4.0 | 0.938 | 0.966 | |
| 4 pathwise episodes; no per-agent filters | 0.953 | 0.976 | +0.010 |
| `action_std` 0.07, not 0.15 | 0.976 | 1.005 | +0.029 |
| Rows of one norm; the aggregate drops 20% | 0.989 | 1.008 | +0.003 |
| Version 0 imitates pre-cooling | 1.007 | 1.020 | +0.012 |
| Fitted models, not true ones | 1.003 | 1.016 | -0.004 |

## Estimators as built

Variance of a member's gradient over the squared mean, for a 16 × 16 network at version 0, not whitened. The variance includes
the members' real differences.

| Task | Episodes | 0.4.0 | Shared seeds | Pathwise |
|---|---|---|---|---|
| Buildings | 4 | 587 | 12.0 | 4.2 |
| | 16 | 119 | 9.4 | 3.9 |
| Pendulum-v1 | 4 | 18.6 | 4.1 | |
| | 16 | 3.3 | 1.7 | |
| CartPole-v1 | 4 | 3.5 | 3.5 | |
| | 16 | 0.4 | 0.5 | |

Subtracting the mean of three sibling episodes adds a third to the variance where the seed explains nothing, as in CartPole. So
the siblings' mean residual enters with a slope that is fitted on the other seeds, after 0.4.0's regression on the observation.
I rejected making that mean one more regression feature: with two seeds, centring makes its slope -3.

## The interface

The prototype unwrapped the stuck-sensor attack by hand. Now a batch of episodes has `backpropagate_step`, the vector-Jacobian
product of `step`, so a wrapper applies the transpose of its own change and calls the inner batch. Existing wrappers often forward
unknown attributes, and would silently get the gradient of the unwrapped task. The estimator therefore looks for the method on
the class, and otherwise uses the score function. The same holds for `training_task`.

The policy's Jacobian for all hours is one matrix product per layer, and the same result, reweighted, gives the parameter
gradient. The sequential pass then touches only arrays of a few values per row.

**Wrong guess:** that projecting on a block without a full gradient would save much. It takes the same 96 × 448 × 448
multiplications. It saves only one pass over 214,000 values, and costs double for two blocks, so it is used for one block only.

## Each option's own gain

`murrow.toml`, honest, seed 71, which nothing was tuned on, with the learner of commit de74607. Each row changes one thing. One run each.

| Variant | Version 0 | 15 minutes | 30 minutes | 1 hour | First at or above -2.744 |
|---|---|---|---|---|---|
| Default | -2.982 | -2.728 | -2.700 | -2.682 | 10 minutes |
| Shared seeds in place of pathwise gradients | -2.982 | -2.824 | -2.790 | -2.760 | Not in 1 hour |
| No imitation | -5.712 | -2.890 | -2.758 | -2.694 | 35 minutes |
| True models | -2.982 | -2.728 | -2.698 | -2.681 | 10 minutes |
| Logs of 2 days | -2.982 | -2.731 | -2.706 | -2.683 | 10 minutes |
| Nameplates only | -2.982 | -2.744 | -2.721 | -2.705 | About 15 minutes |
| The learner's simulator only | -3.026 | -3.024 | -3.051 | -3.059 | Not in 1 hour |
| Release 0.4.0 | | | | -2.794 | Not in 1 hour |

## Roofline

A gradient uses each of 214,145 parameters three times in each of 96 hours: 123 MFLOP. `python -m experiments.gradient_cost` ran four times on an
AMD EPYC virtual machine that other jobs kept busy, so the ranges are wide.

| | ms per gradient |
|---|---|
| The multiplications alone, at the 40 to 68 GFLOP/s that a large product reached | 1.8 to 3.1 |
| 32 members with one version | 2.6 to 3.9 |
| 32 members with 8 versions | 3.2 to 5.3 |
| The same with each member's first fit | 4.6 to 6.2 |
| One member, as on a device | 10 to 12 |

A single member multiplies 4 rows by an 800 KB matrix in each hour, and pays NumPy's call overhead alone. A device does this a few times
an hour, so I left it.

One fleet hour of `simulate` applies 31,800 gradients, which is 3.9 TFLOP, or 60 to 100 core-seconds at those rates. It took 330 core-seconds on one
worker, with 105,000 requests, the learner and the evaluations. Release 0.4.0 took 850 on four workers, for half as many gradients.
