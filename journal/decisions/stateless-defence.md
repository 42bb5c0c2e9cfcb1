# A defence without memory

## The problem

Release 0.4.0 kept 0.87 of its gain under `ipm_noisy` on one seed, and 0.66 under `adaptive` with a failover every 30 minutes. It refused 61% to 90% of an honest
minority, and it applied the noise of a faulty majority. It had five filters with per-agent state, a watchdog that undid two of them, and 62 constants. With pathwise
gradients and the safe start, those filters refused 30% of an honest fleet.

Figures below are returns over the thermostat's, on `murrow.toml` with a [192, 192] network, 250 rows a round and one seed, unless a line says otherwise.
Version 0 has 1.30 and tuned pre-cooling 1.39. Differences under 0.02 are noise, and under 5% on the other tasks. Sections 1 to 4 used a synchronous harness without links,
with true building models, for 300 to 360 versions. The others used `simulate`, for 1 to 1.5 hours. `experiments/defence_variants.py` runs the main alternatives on today's code.

## 1. Honest learning hardly depends on the weights

| Change | Return |
|---|---|
| Plain mean, one block per 120 versions | 1.598 |
| One block per 60, 10, 1 versions | 1.624, 1.651, 1.652 |
| No per-agent normalization; with it | 1.600; 1.596 |
| Clipping at 1, 2, 8 medians | 1.600, 1.600, 1.601 |
| 125 rows, not 250 | 1.598 |
| `action_std` 0.07, 0.035, 0.02 | 1.600, 1.614, 1.614 |
| Any of the weightings below, with no attack | 1.585 to 1.601 |

A block is exhausted after about 20 versions, so rotation limited 0.4.0, not noise. The default is now 30, since 20 would bring the mean traffic near its limit.

**Wrong guess:** that the per-agent normalization causes the losses, because it caps a hurt building's vote. Removing it gained 0.005 and made attacks far stronger, since
adversaries then sit at the clipping radius: `decoys` went from 1.42 to -32 under the same rule. It stays. Since honest learning tolerates almost any weighting, the defence can afford to remove a third of the weight.

## 2. First candidates

| Rule | Honest | `decoys` | `ipm_noisy` | `min_max` | Harm to one type |
|---|---|---|---|---|---|
| Clipped mean | 1.60 | -31.9 | -6.9 | -5.6 | |
| Pessimistic mean of any 80% | 1.60 | -0.62 | 1.46 | -0.38 | 0.98 |
| Lower the rows that push along the recent displacement | 1.60 | 1.27 | 1.37 | 1.07 | |
| The same on both sides | 1.59 | 1.25 | 0.87 | -1.26 | 1.18 |
| Displacement whitened by the round's covariance | 1.60 | -32.0 | -8.9 | -11.7 | -4.9 |
| Affine-invariant weights in the span of the displacements (normalized rows) | 1.58 | 0.92 | 1.48 | | -0.17 |

One side beats two, because the group that is hurt keeps its vote. Whitening by the round's own covariance hides the adversaries. The pessimistic mean's guarantee is about the
sample mean, and with as many dimensions as rows, adversaries satisfy it with the sample's noise.

A likely reason for the unexplained fall of sample splitting in the earlier study: a majority vote on proposals has no potential function, so whoever makes the proposals can lead it anywhere. We did not test that.

## 3. A regret bound, against weights

The second design constrains the step: along the displacement from each earlier version, it may go only as far as the 80% of the rows that want it least agree. For concave returns that gives a regret
bound against every earlier version, whatever proposes the step. It has the best theorem, and lost. All rows here are normalized, and all but the first two shrink the step by the round's covariance.

| Rule | Honest | `cancellation` | `min_max` | `decoys` | Drift at 2.5 sigma | Harm to one type |
|---|---|---|---|---|---|---|
| Regret bound, no shrinkage | 1.61 | 1.31 | 1.17 | 1.52 | 1.59 | 0.93 |
| Push weights, no shrinkage | 1.62 | 1.50 | 1.43 | 1.57 | 1.61 | 1.28 |
| Regret bound | 1.63 | 1.31 | 1.27 | 1.55 | 1.62 | 1.19 |
| Regret bound, CAF | 1.63 | 1.37 | 1.32 | 1.58 | 1.60 | 1.38 |
| Regret bound, 0.4.0's collusion filter | 1.63 | 1.40 | 1.34 | 1.58 | 1.62 | 1.62 |
| Push weights | 1.63 | 1.41 | 1.38 | 1.58 | 1.62 | 1.36 |
| Push weights, CAF | 1.63 | 1.50 | 1.43 | 1.60 | 1.61 | 1.34 |
| Push weights, collusion filter | 1.62 | 1.58 | 1.54 | 1.59 | 1.61 | 1.61 |

A bound that gives the hurt a veto gives adversaries the same veto, and they hold the policy at version 0. Shrinkage also helps honest training (1.622 to 1.636), because it permits a step three times as long.

## 4. Finding a coalition without taking honest groups

A projection pursuit in the top principal components, with distances in standard deviations of the majority, repeated 0.4.0's failure: `ipm_noisy` fell to -1.18 without push weights and to 1.24 with them.
Choosing the side of each test by the displacement cost honest runs 0.03 to 0.07 and helped nothing. On the three small tasks, that test took 73% of the weight of an honest round, and attacks kept as little as 0.15.

We then recorded rounds under 11 attacks and compared 9 statistics on 6 searches. Each figure is the attack's median statistic over the 95% quantile of honest groups', so 1 is the limit of detection.

| Search; statistic | `decoys` | `drift_minority` | `cancellation` | `min_max` |
|---|---|---|---|---|
| 32 components; distance in median deviations | 0.72 | 0.82 | 1.03 | 1.61 |
| Ridge regression, fitted values; gap | 0.83 | 1.06 | 1.25 | 1.62 |
| Ridge regression, leave-one-out; distance | 1.09 | 1.22 | 1.23 | 2.33 |
| **Ridge regression, leave-one-out; gap** | 1.23 | 1.29 | 1.38 | 2.22 |

Honest tails are heavy but continuous, so the gap separates better than the distance, and it needs no scale that adversaries could shrink. No statistic saw `drift`, `pinned` or `drift_cancelling`. Those are left to the push weights.

Honest groups do have gaps when the policy serves them badly. What a group keeps was decided in three steps:

| A separated group keeps | Evidence |
|---|---|
| Nothing | `ipm_noisy`: 1.38 on buildings, 5.1 of 14.6 on `inventory` |
| The share of similar simulator members | 1.57 and 12.6. But an honest fifth that the simulator lacks got 2.3 of its 6.2, with no attack |
| That, plus a weight of 0.2 | The fifth gets 6.1. But `harm_rarest_group` falls from 13.1 to 6.9 on `inventory` |
| **That, plus 0.3 while the other rows do not oppose it** | 6.0 and 12.5 |

Independent attacks then found that 13% of the rows pass a search for 14% to 28% (0.88 retained). A second search at half the size brought that attack from 1.51 to 1.59.

## 5. How strong the push weights should be

They trade two attacks against each other. Strong weights stop harm to a small group, but let adversaries who merely negate their gradients hold the policy back.

| Limit of full weight | `valve`, negated (of 7.0) | `battery`, `drift_cancelling` (of 1.68) | Buildings, `harm_largest_group` |
|---|---|---|---|
| None | 6.9 | 1.02 | 1.04 |
| 0.7 standard deviations | 4.9 | 1.59 | 1.48 |
| 0.35 | 3.4 | 1.54 | 1.52 |
| 0.5 median deviations, weights at least 0.3 | 5.3 | 1.52 | |
| **The simulator's 85% quantile** | 6.8 | 1.55 | 1.50 |

The simulator's quantile relaxes the limit exactly where the simulator agrees that the change is good.

Adding unit noise to some of the simulator's states let the metric and the displacements see groups that the simulator lacks. `valve` under `harm_rarest_group` went from 3.1 to 6.6. It also replaces the metric repair,
through which a noisy majority had inverted the filter: with a simulator of diversity 0.1, honest training reaches 1.61 even without it.

## 6. What the first full-size matrix and the independent attacks broke

The design of sections 1 to 5 (commit 7107386) ran for 6 hours at full size on seed 9101. Of the 53 attacks that finished, 51 kept 0.95. But `identical` kept 0.73 and
`subgroup_minority` 0.89, and on `year.toml`, `drift_cancelling` kept 0.45. Runs of one hour had shown none of this, partly because our tuning set lacked `identical`. Independent attacks also
broke it: `subgroup_small` projects its rows just under every push limit, and sent a [96, 96] network below version 0. The figures below are from that network, where an honest run has 1.55.

| Change | `identical` | `subgroup_small` | Its group halved | `battery`, `harm_rarest_group` |
|---|---|---|---|---|
| None | | 1.23 | 1.13 | 1.24 |
| A third search, for groups of 5%; support by the median | 1.41 | 1.51 | 1.39 | 1.23 |
| A gap of 0.35, so that almost no group is found | 1.40 | | | 0.37 |
| A push test on only the simulator episodes that lost return; a gap of 0.2; half as many anchors | 1.41 | 1.50 | 1.43 | 1.47 |
| **That, with short rows lengthened** | 1.52 | 1.50 | 1.44 | 1.41 |

**Wrong guess:** that `identical` also worked by framing an honest group. Its rows had a norm of 0.13, so they lay near the median of every test and kept their full weight, while honest rows lost half.
Rows now all have norm one, which also removes the clipping radius.

Groups that pull back cannot simply keep their weight: `inventory` under `harm_rarest_group` then falls from 13.1 to 7.1. Support by the median, not the mean, helped buildings a little and cost
`inventory` and `valve` much more. The unopposed part is now a share of 6% and not a weight of 0.3, so that a small honest group loses less. A direct pull towards the earlier version on the hurt episodes
gained up to 0.07 on `battery`, and was dropped because the simulator would then turn steps.

A list of group sizes is not a cure: a group under 3.5% still passes, and costs about 0.07 of the gain on the small network. The deeper weakness is that a row which evades the push tests counts twice as
much as the mean honest row. Tests that adversaries cannot compute, from a secret seed, are the next thing to try.

## 7. Ablations and constants

`experiments/defence_variants.py` at commit 91b5826, one hour and one seed. An honest run has 1.59 to 1.60 with every aggregate.

| Aggregate | `decoys` | `subgroup_small` | `ipm_noisy` | `harm_largest_group` |
|---|---|---|---|---|
| **Default** | 1.55 | 1.54 | 1.55 | 1.52 |
| No push weights | 1.55 | 1.55 | 1.58 | 1.49 |
| No coalition weights | 1.46 | 1.41 | 1.55 | 1.51 |
| Neither | 1.42 | 1.43 | 1.58 | 1.43 |
| Pessimistic mean | 1.42 | 1.47 | 1.58 | 1.44 |
| Regret bound | 1.45 | 1.46 | 1.58 | 1.50 |

We halved and doubled 11 constants of the weights, under the first three attacks. Nine changed no result by more than 0.02. Two matter when doubled:
`_MIN_GAP` takes `decoys` to 1.46, and `_MAX_OPPOSITION` takes `subgroup_small` to 1.49. The constants of the learner's check were not varied.

**Wrong conclusion:** `_UNOPPOSED_SHARE` was among the nine. Section 8 shows that it decides an attack which this test lacked.

## 8. The second full-size matrix: adversaries claim the unopposed share

The design of section 6 (commit 49a1e87) ran on seeds 9201 to 9210. `identical` now kept 0.99, but `subgroup_minority` fell from 0.89 to between 0.41 and 0.46, and to -7.0 on `year.toml`.
`group_reversal` kept 0.63 on one seed, and `subgroup_small` 0.61. Once more, the attack that broke a change was not in the set that we had tuned the change on.

The search did find the subgroup. But only 2.5% of the fleet opposed it, so it kept most of the unopposed share of 6%, and with that it outvoted them. The share was also divided by
the search's nominal group size and not by the group's own, which gave 13% of the rows up to 7.8%. That is corrected in every row below. Runs took 1 hour, and 45 minutes on `year`.

| Share; opposition limit | `year`, `subgroup_minority` | `murrow`, the same | `valve`, honest | `valve`, `mixed` | `inventory`, `ipm_noisy` |
|---|---|---|---|---|---|
| 6%; 0.06 | -1.89 | 1.51 | 6.99 | 6.94 | 13.5 |
| 6%; 0.02 | 0.75 | 1.55 | 6.99 | 3.22 | 13.2 |
| 6%; 0.01 | 1.47 | 1.56 | 6.93 | 3.19 | 13.3 |
| 4%; 0.015 | 1.41 | 1.56 | 6.95 | 3.06 | 13.1 |
| 3%; 0.06 | 0.45 | 1.54 | 7.00 | 6.64 | 12.9 |
| 3%; 0.02 | 1.36 | 1.57 | 6.99 | 3.22 | 12.8 |
| 2%; 0.03 | 1.43 | 1.56 | 7.00 | 3.06 | 12.9 |
| **1.5%; 0.06** | 1.34 | 1.56 | 7.00 | 6.90 | 12.8 |
| 1%; 0.03 | 1.49 | 1.57 | 6.92 | 3.24 | 13.3 |
| None | 1.53 | 1.58 | 5.99 | 2.91 | 12.9 |

The share must be below the rarest type's, and above zero. The price is that an honest minority which the simulator lacks moves the policy at 0.6 of the unweighted speed; its unit test now requires 0.5, not 0.8.
No setting helped `valve` under `ipm_noisy` (2.8 to 3.1), and none kept the worst type of `year` above its thermostat. So this is a smaller leak, not a cure.

## 9. The released weights at full size

The lowest retained gain, with the number of seeds, before and after section 8's change. The earlier matrix has 239 attacked runs and the later one 80.

| Attack | 49a1e87 | 6a73e9a |
|---|---|---|
| `subgroup_minority` | 0.409 (10) | 0.943 (3) |
| `subgroup_small` | 0.611 (3) | 0.965 (2) |
| `group_reversal` | 0.632 (3) | 0.938 (3) |
| `feigned_harm` | 0.925 (3) | 0.992 (1) |
| `harm_largest_group` | 0.938 (10) | 0.939 (3) |
| `harm_rarest_group` | 0.940 (10) | 0.978 (3) |
| `adaptive_small` | 0.953 (3) | Not finished |
| `drift_cancelling` | 0.954 (10) | 0.967 (3) |
| `pinned` | 0.956 (3) | 0.962 (3) |
| `drift_small` | 0.958 (3) | 0.971 (1) |
| `subgroup` | 0.958 (3) | 0.977 (1) |
| `adaptive_decoys` | 0.960 (3) | Not finished |
| `adaptive` | 0.960 (3) | Not finished |
| `variance_mimicry` | 0.962 (3) | 0.967 (1) |
| `drift_minority` | 0.963 (3) | 0.987 (3) |
| `compensation` | 0.970 (3) | 0.975 (1) |
| `misdirection` | 0.971 (3) | 0.965 (1) |
| `misdirection_in_turns` | 0.972 (3) | 0.967 (1) |
| `ipm_noisy` | 0.975 (10) | 0.972 (3) |
| `decoys` | 0.975 (3) | 0.982 (1) |
| `random_noise` | 0.995 (3) | Not finished |
| `flood` | 0.996 (3) | Not finished |

On `year.toml`, before: `subgroup_minority` -7.00, `drift_cancelling` 0.44, `ipm_noisy` 0.62, `harm_rarest_group` 0.70, `harm_largest_group` 0.93, `stuck_sensor` 0.95, `mixed` 0.95.
After: `subgroup_minority` -3.17, `drift_cancelling` 0.53, `ipm_noisy` 0.71, `mixed` 0.91, `harm_rarest_group` 0.92, `harm_largest_group` 0.92.

**Wrong guess:** that 45 minutes on a small network predict `year.toml`. They gave a gain of 1.34, and the full run gave -6.3. The next things to try are a simulator that draws
its members from a much wider range than the fleet's, and an alarm that counts the controllers whose own check refuses a version.

## Tried and dropped

| Idea | Result |
|---|---|
| Add back what the weights remove from the simulator's own rows | Honest 1.54, not 1.60: it pulls towards the simulator's optimum |
| Clipping at three expected norms, softly | `year` under `variance_mimicry` 0.67 to 0.89; `valve` under `ipm_noisy` 5.9 to 3.5 |
| Pessimism within the round, on top of the weights | No consistent gain |
| Displacements of at most 16 versions | `drift_minority` 1.47, not 1.55 |
| A mean over four quantiles of the base versions | Declaring the oldest version cost 0.04 of the retained gain; the median is used |

## What cannot be fixed this way

Under `harm_largest_group`, adversaries send the negated gradients of a type that is as numerous as they are. The round is then exactly symmetric, and that type stays near version 0.
Where a type is smaller than the adversaries and absent from the simulator, nothing that the learner sees says which side is honest. The controller's own check is the remedy for the building, though not for the committed policy.
