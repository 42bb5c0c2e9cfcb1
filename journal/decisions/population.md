# A population that follows the fleet

## Problem

Release 0.4.0 never assumed fewer agents than `min_active_agents`. With a fourfold daily cycle, a third of the rounds paused.
A new window length also took effect at once and moved every announced slot, which paused up to ten rounds.

## What no design can do

600 adversaries are 20% of 3,000 and half of a night's 1,200. If they hide by day and appear at night, the coordinator sees the
traffic of an honest night. So it cannot both commit through every honest night and exclude that attack. The aim became: commit
through the night, and stay sound wherever the traffic does differ. Only the chosen options were built; the others lost by reasoning.

## Slots

| Option | Verdict |
|---|---|
| An independent draw in each round | A change of rate moves few slots, but gaps are unbounded and an agent can count twice in a window |
| A continuous phase whose speed follows the fleet | A change of 4% already moves the next slot by a round, and an earlier slot is missed |
| Slots that stay valid for some rounds | Adversaries could save theirs for one round |
| Commit the lengths a gradient's lifetime ahead | Chosen. The hash and the peer protocol stay as they were, so replicas of 0.4.0 still work, and the hysteresis is gone |

The plan is in the round's entry, not in the state. A replica of 0.4.0 drops unknown fields, and after its upgrade its stored state would
have differed from a replay of its log.

The first window is an eighth of the usual length. A round of 1,500 slots needs 44% of them, and one of 125 needs 60%.
Padding the first fetch to a whole part raised round 0 of an honest fleet from 534 rows to 638, of 657 required, and
moved the first version in `simulate` from round 2 to round 1. With the 600 adversaries, whose links have no delay, round 0 commits.

## The estimate

| Option | Verdict |
|---|---|
| Decay at a fixed rate | Adversaries commit alone three hours after the honest fleet vanishes |
| Freeze after any sudden fall of 30% | Sound, but half an hour's outage in the evening would pause the whole night |
| The count at the same hour of earlier days | No help on the first day or weekend, and adversaries would choose the night anyway |
| Decay only while honest agents provably outnumber the assumed adversaries | Chosen |

Three faults of the first version were found by attacking it:

- The window in which a fleet vanished still had half of its rows. That lowered the population, and with it the threshold of 40%.
  Now one low window lowers nothing.
- In a pause, the pending rows of agents that had since left accumulated, so 36% of the fleet counted as over 40%. 97 of 493 versions
  then exceeded the bound. Only decided rows now permit a fall.
- After a cut-off over five hours, the adversaries committed alone. A fleet of remaining agents that they alone could supply now pauses,
  which cut the versions over the bound from 348 of 956 to 139 of 747.

## Adversaries that stay online

They differ from an honest night in one respect: they were also there by day.

| Option | Verdict |
|---|---|
| Sample the remaining agents down to their daytime share, and lower `f` with the rows | Unsound within the promise: beside an honest core, adversaries that hide among the others get 32% of a round |
| Always sample them down to `f` rows | Refuses 40% of an honest evening's rows |
| Always raise `f` to the usual fleet's bound | Pauses the night, as in 0.4.0 |
| Raise `f` while it is under half of the rows, and sample only beyond that | Chosen |

The cost falls on honest fleets with many devices that are always online. With 600 of them, 4% of a day's submissions are
`superseded` at 250 rows and 6% at 125; with none, 0.2% are refused. Over a day `f` is 31% of the rows, against 28% in a steady fleet.

## Results

`experiments/fleet_cycles.py`, one run per cell on seed 0, before the last two fixes. The cut-offs of 70% and more in
docs/architecture.md were run after the fix that each prompted.

| Share of rounds that commit in 24 hours | 125 rows | 125, lag limit 20 | 250 rows | 250, lag limit 20 | 400 rows |
|---|---|---|---|---|---|
| `day` | 99.90% | 99.97% | 99.97% | 99.97% | 100% |
| `day_all_intermittent` | | 99.90% | | 99.97% | |
| `day_from_trough`, which loses its first 13 minutes | | | 99.10% | | |
| `day_adversaries_stay`; versions over the bound | 99.93%; 0.6% | | 100%; 0.6% | | |

After the second fix, on seed 1 with 250 rows and a rotation of 30, all 1,680 rounds of a 14-hour night committed at both lag limits. With
adversaries that stayed online, 7 exceeded the bound.

## The exact rules of 0.8.0

- The **active count** is the number of agents with a row in the last window, divided by the sampled share.
- The **population** is a cautious estimate of the number of online agents.
- The **adversary bound** `f` is the number of rows that the adversaries exceed in only 1% of rounds. It is at least that of 20% of the population with random slots,
  which is 28% of 250 rows with 3,000 agents.

The population starts at `min_active_agents`, and rises at once with the active count or that setting. It falls by at most half in an hour, so cutting honest
agents off briefly gains little, and never below a quarter of `min_active_agents`. Lowering that setting lowers it at once, to that value or the active count.

While the population is below `min_active_agents`, as at night, all adversaries may have stayed online. The bound then rises to cover the
rows of the agents that remain from the full fleet. If these would be half of an unsampled round, only `f` of them are kept.
