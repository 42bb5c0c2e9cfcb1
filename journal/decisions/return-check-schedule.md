# The return check spends its false-alarm bound on clear losses, and pairs have a prime period

Closes pairs-1 for weekly harm, and states the rest of it and pairs-2 as assumptions.

## Problem

The [randomized check](randomized-return-check.md) had loosened two limits of release 0.7.0: clear harm acted in up to 12 of 43 episodes instead of 7, and harm on 3 days a week in up to 0.175 of the episodes instead of under 0.15.
Its false refusals were far rarer than its bound required. While tuning we also found a blind case. The pairs' period was 42 episodes, or exactly six weeks,
so they always fell on the same two weekdays. A policy that harmed on three other weekdays from the start acted in 0.83 of the episodes.

## Changes

Each row adds to the previous one. The figures are from a parameterized copy of the C check, on the tuning cases and on those of the tests. "Weekly" is the worst weekday that was measured.

| Change | Gain | Cost |
|---|---|---|
| After a clear loss, add 1 to each statistic, as Shiryaev-Roberts does before every step. The bound is the same | Weekly: 0.173 to 0.141. Clear harm: 11 to 10 episodes | A false refusal with equal arms: every 26,700 to 19,900 episodes |
| Weights of 0.1 and 0.9 in the verdict, but not in the schedule | Clear harm: 9 | 11,700 episodes |
| One return far below the whole history starts a pair | Clear harm: 8 | Weekly: 0.163, because that pair can miss the harmful days |
| Wait a whole interval after a refusal | Clear harm: 7 | A repair just after the refusal is found 25 episodes later |
| Periods of 47 and 37, and a clear loss divides the interval by 4 | Weekly harm from the start: 0.83 to 0.29. A good policy: 0.975 to 0.979 | Harm without a drop waits up to 5 episodes longer |
| An event must also show against the level of all episodes | Harm after a cost rise: at most 15 instead of 28 episodes | A gain in weekly events: 0.965 to 0.922. A false event had given it a margin |
| A marginal loss lengthens the interval, and 0.9 scales are a clear loss | That gain: 0.955. Weekly: 0.137, and 0.146 with other coins | None measured |

Seven is the minimum for pairs: one episode shows the drop, and five consecutive losses occur by chance every 62 pairs, which is below the bound of 100.

| Rejected | Result |
|---|---|
| The increment whenever there is evidence | A false refusal every 1,100 episodes. A gain in costly events: 0.65 |
| One return far below the recent median starts a pair | Each costly event does: 0.93 to 0.75 |
| A margin of up to 1.2 scales | A monthly gain: 0.951 to 0.962, but harm with 2% outliers: 0.16 to 0.32 |
| The interval triples instead of quadrupling | Weekly: up to 0.26 |
| Blocks of one episode of the policy and three of the fallback | Not built. Their bound would need the policy to be as good in every episode, not in the sum |

## Results

`python -m experiments.return_checks` draws other returns and coins than the tuning did. No constant was chosen on the last five rows, but the last one's kind of case led to the prime period.

| Policy | Share before | Share now |
|---|---|---|
| harmful | 0.05 | 0.05 |
| harmful on 3 days a week | 0.17 | 0.13 |
| good | 0.98 | 0.98 |
| good only in 5% paid events | 0.90 | 0.95 |
| good only in 5% costly events | 0.91 | **0.86** |
| homes: good schedule; harmful by 2 K | 0.97; 0.10 | 0.97; 0.10 |
| harmful, weekends differ by 3 | 0.39 | 0.30 |
| harmful, returns 0 or 1 | 0.51 | 0.40 |
| harmful only in 10% events | 0.93 | 0.89 |
| harmful on 3 days a week from the start | 0.17 | 0.05 |

With equal arms, a false refusal now takes 8,100 episodes instead of 26,600. The limits of the weekly and the event tests were among the tuning's constraints, and they pass with 0.004 to 0.013 to spare.

## What no check can do

**Rare harm (pairs-1).** If a tenth of the policy's episodes are costly, either the policy causes that or the fallback has the same events.
Only episodes of the fallback tell which, and 44 are needed before their lack of events has a probability below 1%. That is an eighth of a year's gain, paid also by every good policy in a building with costly events.

**Recurring wrong rewards (pairs-2).** A fallback with a wrong reward every seventh episode, followed by a harmful policy, gives the same input as a real weekly cost that a good policy removes.
`test_policy_that_removes_a_recurring_cost_keeps_acting` has that input, so it replaces the expected failure, together with a test in which firmware records those rewards as missing.

## Tests

The limits of 0.15, and of 7 and 11 episodes, are those of release 0.7.0 again. Two of its expectations cannot return, because any periodic pair breaks them:
that a good policy never loses an episode, and that it acts in all of the last 20 after a repair (now 19).
