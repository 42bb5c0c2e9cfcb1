# Time to target: from 24 rounds to 13

## Problem

With no attack, `scenarios/murrow.toml` needed 24 rounds (0.20 h) to reach a gain of 0.9. Tuned FedPG-BR needed 17, and the
goal was half of that. Seven of the 24 were `too_few_agents` pauses.

Figures are tuning runs on seeds 1 to 4. They give rounds to the target, or the gain after a number of rounds. The gain
rises by only 0.01 a round near 0.9, so two rounds between single runs mean nothing.

## The pauses

An agent needed five one-way delays before its first gradient arrived: a fetch that was refused for want of a cookie, the
fetch again, and the submission. Version 0's update is empty, so the cookie protected nothing.

The bound cannot be relaxed. Adversaries have no delay, so while half of the fleet has not arrived they may be 40% of a
round. A round needs 2f + 1 rows: 60% of its slots at a window of 24, 53% at 12, and 40% in the limit.

| Change, each added to the one above | Paused rounds | With delays of 300 to 600 s |
|---|---|---|
| None | 6 to 7 | 93 |
| Pad the first fetch, so that version 0 needs no cookie | | 47 in the first 48 minutes |
| Close slots that at most 40% used, since they add more to 2f + 1 than to the rows | 3 to 4 | 44 in the first 48 minutes |
| A first window of 12 | 2 to 3 | |
| A second window of 12 | 1 to 2 | |

The first window of 12 gained about three rounds (12, 13, 15 and once over 18, against 17, 17, 18 and once over 18). The second
gained no time to 0.9, but 0.01 to 0.02 after 18 rounds.

## Wrong guess: much larger early rounds

Agents use 3% of their byte budget, so early rounds could be 10 times larger. That lost:

| First windows | Rows per round | Gain after 10 rounds | Honest rows refused |
|---|---|---|---|
| 24 | 110 | 0.69 | 4% |
| 8 | 330 | 0.75 | 27% |
| 4 | 440 | 0.81 | 18% |
| 2 | 950 | 0.83 | 17% |
| 1 | 1,750 | 0.84 | 28% |
| 4, unfiltered, step size 9 | 440 | 0.88 | 0 |

All of the gain is the shorter pause. With f at 45% of the rows and little sampling noise, the pessimistic aggregate was
as short as 3% of the mean. The collusion filter of that time also found whole building types.

## The steps

With no delay and 150 rows, the old steps reached 0.89 in 8 rounds, as fast as K-FAC on full gradients. So the optimizer had
little headroom. A second difference on the simulator showed a curvature near 0.03, where 0.1 had been assumed.

| Change | Result |
|---|---|
| Steps 4 times longer at first | 0.01 to 0.02 more after 18 rounds. Then noise holds the gain near 0.89 until they shrink |
| The same with 3 to 6 times the initial damping | A further 0.01. Chosen: 4 |
| The same with 0.3 times the damping | 0.02 to 0.03 less |
| A ridge 10 times larger on the second layer, or on the first | 0.03 less; no change |
| A ridge in proportion to the diagonal | No change |
| Momentum 0.5 or 0.75 instead of longer steps | The same, within 0.02 |
| Momentum 0.4 and longer steps | 0.04 less |
| Undoing the pessimistic aggregate's shrinkage in the first 15 versions | 0.01 more with short steps, 1 round with long ones. Rejected: the shrinkage is the defence |
| Eight corrective steps in every round, with no delay | 0.68 against 0.40 after one round, but 0.81 against 0.89 after eight |
| Four corrective steps instead of two | 12, 16, over 17, 12 against 12, 16, 16, 12 |
| A stronger staleness correction at short lags | No change |
| 12,288 simulator steps per pass instead of 4,608 | 12, 15, 14, 10. Rejected: a corrective round would take 1.3 s, most of a failover's allowance |

Corrective steps used to run whenever the mean was significant, which in a large round is always. They now also need a signal above
the simulator's own error. A full Hessian from the simulator was not built: one second buys 4,000 episodes, half of one round of
the fleet's.

## Wrong guess: a warm start on the simulator

Version 0 was trained for 20 K-FAC steps on the simulator, to a gain of 0.69, and imported with `policy.initial_weights`.

| | From the seeded network | From the warm start |
|---|---|---|
| Default, old steps and pauses: gain after 18 rounds | 0.87, 0.87 | 0.84, 0.85 |
| Default, longer steps | 0.89, 0.88 | 0.87, 0.87 |
| FedPG-BR: rounds to target, best of two rates | 17 | 10 |

It helps the baseline and slows the default. The probable cause: a block has one coefficient per neuron and so depends on diverse
features, which training removes. It would still spare real buildings a gain of -0.9 for the first minute or two.

## Result: still a miss

Seeds 1 to 4 take 12, 16, 16 and 12 rounds, and the return after 6 hours is unchanged (gain 1.001, seed 1). With the filters
of commit 12e3780, seeds 5 to 12 take 11 to 15 rounds, 12.8 on average. FedPG-BR was tuned again
with 64 episodes per gradient:

| Rate, decay hours | 5, 0.5 | 6.5, 0.5 (chosen) | 8, 0.08 | 12, 0.04 |
|---|---|---|---|---|
| Rounds, seeds 1 to 3 | 17, 17, 16 | 16, 17, 13 | 17, 18, 16 | 19, 19, 18 |

Half of that is under 8 rounds, of which one or two are pauses. No method tried reaches 0.9 in 8 rounds even with no delay and no defence.
