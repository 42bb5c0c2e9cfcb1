# A device without a model tests the policy in randomized pairs of episodes

Closes setpoint-1, exchange-4, actor-2, repeat-3, trial-2, outlier-3, and the forgotten check of recorded-21.
[A later review](return-check-schedule.md) changed the schedule and the statistic, and settled pairs-1 and pairs-2.

## Problem

Release 0.7.0 started a trial only if the returns fell below their past. That misses harm from the start, harm after costs fall, and harm after one wrong reward.
Every repair of the reference or of the imputed rewards made another case worse, and no false-alarm rate could be stated.

A prototype (`FixedBoundCheck` in experiments/return_checks.py) ran the other arm in a random 10% of the episodes, and fed a CUSUM e-detector.
It costs a tenth of the gain, and needs a declared bound on the returns' deviation, which disables it if it is loose.

## Design

- **Pairs instead of single episodes.** The two orders of a pair give differences that sum to the arms' total difference, so an odd, increasing score needs no estimate of the level.
  Episodes between pairs need no randomization, so the interval can be long, and bounded. A pair can be compared on the steps that both episodes measured, which replaces imputation.
- **Past returns set the scale and the schedule, but are never evidence.** Both are fixed before the coin, so a wrong heuristic costs time, and never the false-alarm bound. No setting is needed.
- **A margin for rare events.** Clipping hides a gain of 8 on one day in 20 behind a daily loss of 0.002. The margin credits what was clipped, up to one scale unless it recurs. It is not negative, so the bound holds.
- **The verdict is saved** in the directory of `AgentRuntime`, so the documented program of 0.7.0 keeps it without a change.

## Results

Each cell has the policy's share of episodes 140 to 504 on 100 devices, and the regret: the lost return over the difference of the two arms.
The constants were tuned on these kinds of case, with other seeds, and on the tests and on buildings:

| Policy | 0.7.0 | Fixed bound of 2 | Pairs |
|---|---|---|---|
| harmful | 0.11 (0.11) | 0.20 (0.21) | 0.05 (0.05) |
| harmful, 2% outliers | 0.83 (0.83) | 0.22 (0.22) | 0.19 (0.20) |
| harmful after costs fall | 1.00 (1.00) | 0.20 (0.20) | 0.08 (0.08) |
| harmful from the start | 1.00 (1.00) | 0.10 (0.10) | 0.02 (0.02) |
| harmful, half missing | 0.17 (0.17) | 0.31 (0.31) | 0.11 (0.10) |
| harmful by one deviation | 0.93 (0.93) | 0.46 (0.46) | 0.26 (0.26) |
| harmful on 3 days a week | 0.11 (0.12) | 0.27 (0.28) | 0.15 (0.18) |
| harmful because the fallback improves | 1.00 (1.00) | 0.21 (0.21) | 0.14 (0.14) |
| harmful, Cauchy noise | 0.73 (0.73) | 0.25 (0.25) | 0.62 (0.62) |
| good | 1.00 (0.00) | 0.90 (0.10) | 0.98 (0.02) |
| good, cost steps | 1.00 (0.00) | 0.90 (0.10) | 0.95 (0.05) |
| good only in 10% events | 1.00 (0.00) | 0.86 (0.15) | 0.88 (0.10) |
| good only in 5% paid events | 0.99 (0.01) | 0.90 (0.11) | 0.93 (0.07) |
| good only in 5% costly events | 0.85 (0.15) | 0.62 (0.41) | 0.91 (0.10) |
| good only in a monthly event | 1.00 (0.00) | 0.72 (0.33) | 0.96 (0.05) |

No constant was chosen for the following cases. They ran once before the last three changes, and Cauchy noise, which failed then, moved to the first table.

| Policy | 0.7.0 | Fixed bound of 2 | Pairs |
|---|---|---|---|
| homes: good schedule | 1.00 (0.00) | 0.90 (0.10) | 0.97 (0.03) |
| homes: harmful by 2 K | 0.16 (0.12) | 0.23 (0.19) | 0.11 (0.06) |
| good, returns times 0.01 | 1.00 (0.00) | 0.90 (0.10) | 0.98 (0.02) |
| good, random walk | 0.98 (0.02) | 0.90 (0.10) | 0.93 (0.07) |
| good, weekends differ by 3 | 1.00 (0.00) | 0.90 (0.10) | 0.98 (0.03) |
| good, returns 0 or 1 | 0.99 (0.01) | 0.90 (0.10) | 0.97 (0.03) |
| harmful, returns times 0.01 | 0.11 (0.11) | 0.90 (0.90) | 0.05 (0.05) |
| harmful, random walk | 0.64 (0.64) | 0.26 (0.26) | 0.09 (0.09) |
| harmful, weekends differ by 3 | 1.00 (1.00) | 0.49 (0.49) | 0.41 (0.40) |
| harmful, returns 0 or 1 | 0.81 (0.81) | 0.62 (0.61) | 0.56 (0.56) |
| harmful gradually | 0.26 (0.16) | 0.35 (0.22) | 0.24 (0.11) |
| harmful only in 10% events | 0.95 (0.95) | 0.90 (0.90) | 0.91 (0.91) |
| good only in 3-day events | 0.53 (0.44) | 0.70 (0.31) | 0.89 (0.24) |

With equal arms and normal noise, a false refusal took 26,571 episodes on average. The bound is 100 pairs.

**The trade-off.** A good policy loses 2% to 7% of its gain, and 5% to 24% if it gains only in events. Under 0.7.0 it usually lost nothing.
Harm without a drop acts until the next pair, up to 40 episodes later. A heat wave is a drop, so it starts pairs on many devices at once, as it started trials.
The prototype is better with Cauchy noise, because it is told the scale.

## What each part gains

These shares are from 40 devices during the tuning, with an interval of 32. Each row changes one thing.

| Change | Gain | Cost |
|---|---|---|
| A margin of up to one scale without significance | Monthly event: 0.04 to 0.89. Events in 10%: 0.72 to 0.94 | 2% outliers: 0.11 to 0.20 |
| Crediting costly events by a pooled upper bound (replaced) | Costly events: 0.50 to 0.89 | 2% outliers: 0.19 to 0.26. Cauchy noise had 0.84 |
| Crediting twice their mean, instead of once | Costly events: 0.75 to 0.94 | Cauchy noise: 0.45 to 0.59 |
| Counting only the excess over one scale as an event | Harm of one deviation: 0.59 to 0.27 | Costly events: 0.92 to 0.85 |
| The 3/4 quantile as the scale (rejected) | 2% outliers: 0.20 to 0.09 | Monthly event: 0.89 to 0.57 |
| The 15/16 quantile (rejected) | Monthly event: 0.89 to 0.97 | 2% outliers: 0.20 to 0.38 |
| Bets of 0.6 and 0.99 (rejected) | 2% outliers: 0.29 to 0.27 | Equal arms: 0.93 to 0.89 |
| Halving the interval after a clear loss | Harm on 3 days a week: 0.19 to 0.17 | Costly events: 0.90 to 0.86 |

Three mistakes showed only in the ported tests. Any won pair lengthened the interval, so intermittent harm was rarely sampled; now the evidence must be gone.
Omitting a step from both episodes of unequal length doubled the noise (0.36 against 0.22 in trial-2's case). One outlier among the first nine returns became the scale.

## Open at that time

**pairs-1.** Eight pairs must contain the harm. Harm on 3 days a week acts in 0.15 to 0.17 of the episodes, against 0.11 in 0.7.0, and harm in 10% of them is missed by all three designs.

**pairs-2.** Wrong rewards in over 1 of 16 episodes become the scale, and five that favour the policy become the margin. Real events give the same returns.

## Replaced tests

Tests of the exact sequence of trials now bound the policy's share on the same kinds of returns, in test_return_check.py and test_actor_check.py.
The expected failures of setpoint-1, exchange-4, repeat-3 and trial-2 that bounded a share pass with their limits. Those that expected a refusal after 7 harmful episodes allow 13.
The four tests of `ReturnEstimator` are deleted with it. The tests of partial episodes and of actor-2 became `test_missing_observations_neither_prolong_the_pairs_nor_hide_harm`.
`test_stationary_returns_start_no_trial` became `test_good_policy_loses_one_episode_in_42`.
Two cases are expected failures: the limit of 0.15 for harm on 3 days a week, which passes at 0.2, and an outlier in every seventh episode, which also failed before.

## The rules and measurements of 0.8.0

`Actor` and the C client's `fg_return_check` test the policy against the **fallback**, which is what the device runs without a policy. A **pair** is two episodes, one of each, in random order.
`Actor.select_action` returns None in the fallback's episodes; record their rewards too. Each pair updates two statistics, with `bet` = 0.5 and 0.95:

    score    = clip((fallback's return - policy's return - margin) / scale, -1, 1)
    evidence = max(evidence + increment, 1) * (1 + bet * score)

`increment` is 1 after a score of 0.9 or more, and otherwise 0. The policy is **refused** when the statistics' mean, with weights 0.1 and 0.9, reaches 100. That takes at least 6 pairs. The same test, reversed, ends the refusal.

| Term | Definition |
|---|---|
| `scale` | The 7/8 quantile of the change between consecutive returns of the policy, or of the fallback, in the last 64 episodes |
| `margin` | The policy's possible gain from rare events, estimated from the last 256 episodes. It exceeds `scale` only if at least five events show that gain |
| Schedule | A pair follows every 45 episodes, or 35 during a refusal. The interval shortens as the evidence grows. Two returns far below the preceding nine, or one far below the last 256, start a pair at once |
| Missing rewards | None is imputed. Episodes of equal length are compared on the steps that both measured, and others on the sums of their measured rewards. A pair repeats an episode without any reward up to three times. In C, pass NaN for an incomplete return |
| No rewards | A policy without any reward in 16 consecutive episodes is refused. If only the fallback is never measured, the check cannot refuse |
| Restart | `Actor` saves the check after each episode, in the state directory of `AgentRuntime` or in `actor.source.state_directory`. C firmware saves the result of `fg_encode_return_check` |

**False alarms.** While the policy is at least as good as the fallback over each pair's two episodes, apart from noise that is alike for both, refusals are on average at least 100 pairs apart, under any drift of weather or prices.
The bound does not cover a policy that gains only in rare events. With equal returns and normal noise, a refusal took 8,000 episodes on average.

This is the policy's share of 365 episodes on 100 simulated devices (`python -m experiments.return_checks`):

| Policy | Share |
|---|---|
| Better than the fallback by 1, with noise of 0.3 | 0.98 |
| Worse by 1; with half of the returns missing; with 2% outliers | 0.05; 0.10; 0.17 |
| In homes: the tuned schedule; a setpoint that is 2 K too demanding | 0.97; 0.10 |
| Better only in rare events | 0.86 to 0.95 |
| Worse on 3 days a week; only in 10% of the episodes | 0.13; **0.89** |

| Assumption | Otherwise |
|---|---|
| After months without a call, the date, the outdoor reading, the system clock or the running equipment shows the gap | The call looks like the next hour's, and the earlier season's mode lasts for up to 24 hours |
| An override that has the same temperature before and after hours without a call is the same override | It keeps its earlier mode until the occupant changes it |
| Firmware applies `backup_setpoint`, or the real droop is at least 0.6 of `backup_droop` | A recovery can start the resistance heater |
| Without a model, at most 4 of the last 256 returns have wrong rewards. Record a reward outside its physical range as NaN | Recurring errors look like events in which the policy gains, and can hide harm until they leave that history |
| Without a model, harm is frequent, as on 3 days a week | Rare harm looks like costly events that the fallback has too. For harm in 10% of the episodes, telling them apart takes 44 episodes of the fallback, and a good policy leaves it 8 in a year |
