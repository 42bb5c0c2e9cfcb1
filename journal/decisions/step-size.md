# Step size, damping and corrective steps

Figures are tuning runs, as gain over the thermostat (see `estimator-and-network.md`).

## Problem

The natural gradient is large in directions with a small Fisher eigenvalue. A long step there changes the
coefficients enough to rotate the network's features. One step with a predicted divergence of 0.03 measured 0.14,
and three steps in a row measured 5. The damage lasted: with little damping and a divergence limit of 0.2 the gain
was -1.6 after 6 rounds and 1.03 after 30, against 0.59 and 1.29 with high early damping.

Late in training the opposite holds. After 480 rounds, damping 0.3 / 0.1 / 0.03 gave 1.52 / 1.54 / 1.55. So the
damping starts at the mean eigenvalue and decays within a few rounds. A running mean of the Fisher matrix had hidden
the problem; it is now replaced after a large step.

## Corrective steps

The first version lost: 1.29 against 1.41 after 40 rounds, and -1.46 against 0.91 after two. Two halves of the
simulator's gradient difference agreed on only 3 to 13% of its squared norm, and late in training the aggregate is
mostly noise too, so the extra steps only tripled the step size. Four changes made them gain:

1. Pairs of simulator episodes share a day and are each other's baseline. A simulator may repeat a day.
2. Only the slope along the step, and the part of the rest on which both halves agree, is used.
3. They run only while the mean gradient is 1.25 times its sampling error. A threshold of half that gave
   1.39 against 1.38 after 20 rounds with two steps, and 1.27 with four.
4. They stop when the difference is noisier than one gradient. On CartPole paired episodes diverge (a noise ratio of
   1 to 14, against 0.2 to 0.8 for buildings), and without this rule sign flipping kept the return erratic for 40 rounds.

Default network, mixed delays:

| After round | 2 | 4 | 6 | 10 | 15 | 20 |
|---|---|---|---|---|---|---|
| No corrective steps | 0.14 | 0.62 | 0.85 | 1.05 | 1.20 | 1.29 |
| No corrective steps, step size 10 instead of 6 | 0.41 | 0.82 | 1.00 | 1.16 | 1.26 | 1.33 |
| Two corrective steps | 0.98 | 1.10 | 1.19 | 1.27 | 1.33 | 1.38 |

They gain time, not final return: after 480 rounds both are at 1.54. The simulator's 256 episodes carry much less
information than the fleet's 8,000, so they cannot reduce the noise that limits the late phase.

## Oscillation on other tasks

A step size of 6 suits the buildings, whose curvature is a tenth of the largest that normalized advantages allow. A
tracking task near that limit oscillated inside the trust region: 0.43 of its best gain after 40 rounds. Dividing the
step size by 1.5 whenever the aggregate reverses an earlier step gave 0.99 after 30. With a lag of L versions the
reversal is of the step 2L + 1 versions ago. At lags 2 and 4 the task reaches 0.99 within 90 and 120 rounds; **at lag
12 it still oscillates after 180**, and needs a `step_size` near 0.3. The rule changed the buildings by 0.03 or less.

## Time to target: a miss

The goal was half of tuned FedPG-BR's fleet hours. `docs/results.md` has the comparison. With no delay at all, 90%
of the final gain takes 10 to 15 rounds; with mixed delays it takes 25 to 40. Gradients of the first versions
arrive for 20 rounds and describe a policy that no longer exists, so about half of each early round is useless.
Larger steps, less damping, a sharper staleness weight, more simulator episodes and discarding late rows each moved
the gain after 20 rounds by less than 0.1, and none halved the time.

[time-to-target.md](time-to-target.md) and [task-defaults.md](task-defaults.md) continue this entry.
