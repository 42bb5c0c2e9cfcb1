# Committing while 60% of the fleet is online

## Problem

The goal is at most one pause in an outage of 120 rounds. All adversaries may have stayed, so a round needs `2f + 1` rows of the full fleet's bound:
54% of the usual rows at 3,000 online, and 63% at 750. The agents that remain supply about 56%, or 51% with a lag limit of 20.

## Options

| Option | Verdict |
|---|---|
| Commit with fewer rows | Unsound. At 750 online and lag limit 20, the adversaries are the real majority in about a seventh of such rounds, by calculation |
| Decide slots some rounds late, as a reserve | Not built. Each round of delay avoids one pause, and delays every acknowledgement |
| Tell agents of new slots at once | Not built. Adversaries use them immediately, and half of the honest links need more than a round |
| Cut windows to a quarter of `min_window_rounds` | Chosen. Most remaining pauses come in the two windows before the cut applies |
| Keep a margin beforehand, down to `min_window_rounds` | Chosen. It leaves the default window unchanged, and shortens that of lag limit 20 from 10 rounds to 8 or 9 |
| Always use short windows in small fleets | Meets the goal, but not the traffic budget |

Paused rounds of the outage, from `experiments/fleet_cycles.py carrier_outage`, one figure per seed:

| Usually online, lag limit | Before | The cut | A fixed window of 8 and the cut | Final code, new seeds | The same without adversaries |
|---|---|---|---|---|---|
| 3,000, 60 | 0 to 1 | 0, 0, 1 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| 3,000, 20 | 5 to 7 | 2, 6, 3 | 0, 1, 1 | 2, 1, 4 | 4, 1, 3 |
| 750, 60 | 28 | 8 | | 5, 5, 6 | 5, 7, 7 |
| 750, 20 | 41 | 13 | | 9, 9, 12 | 19, 10, 42 |

The margin often picks 9 rounds where 8 would do better. A stricter one would also enlarge the default fleet's rounds by a third.
In the last cell, barely 40% of the agents are active, which no window can tell from the adversaries.

| Fixed window at 750 online | Pauses at lag limits 60 and 20 | KB per online hour, over the first 42 minutes |
|---|---|---|
| 8 | 28; 41 | 44 |
| 4 | 0, 0; 2, 0 | 61 |
| 3 | 0, 0; 1, 0 | 75 |
| 2 | 0, 0; 0, 0 | 101 |

So at 750 online, the bound, the budget of 50 KB and 99% cannot all hold.

## What went wrong

- One small round cut the windows of a healthy fleet. The shortage must now exceed a standard deviation.
- Agents with a small budget or long batches cannot submit more often. Their share of the short windows then stayed low after the outage, and so did the windows.
  Short windows that bring no more rows are now undone. The first test for that, an honest majority, also fired in real outages: 22 pauses instead of 14.
- A fleet that lacks CPU time looks like an outage, and shorter windows add to its load. In one pair of demos on four shared cores, 19 of 80 rounds paused
  with the cut below `min_window_rounds`, and 9 without it.
- `most_cut_off` with lag limit 20 and seed 71 lowered the population to 2,848 during its six minutes, and 16 of 144 versions exceeded the bound.
  The earlier code kept 3,000 on that seed. The rule for the population is the same, but its windows ended in other rounds. Restoring the population if the fleet had its usual size
  within the last half hour left 0 to 3 versions over the bound in six runs, and the fleet paused.

## The exact rules of 0.8.0

A small round has little margin over `2f + 1` rows. So a window is at most so long that 60% of the active agents fill most of its rounds, unless
`min_window_rounds` forbids that. While under 70% of `min_active_agents` are active, windows can shrink to a quarter of that minimum, and each agent's traffic rises accordingly.
A change applies from the window after the next. Windows do not shrink in a sampled fleet, after a rollback or restore, or after a long outage of the cluster.
