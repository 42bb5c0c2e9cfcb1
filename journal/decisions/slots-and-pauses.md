# Slots, the adversary bound and pauses

[population.md](population.md) replaces the fixed floor and the hysteresis below.

## Problem

600 attackers who submit every round, against 2,400 honest agents who submit every eighth, are two thirds of a
round. The filter needs a bound on attackers per round that they cannot move.

## Who counts when

| Option | Why not, or why |
|---|---|
| Once per window, in whichever round it arrives | All 600 arrive in the same round |
| A slot that the agent computes from its own key | A device can search for a key whose slots align with its accomplices' for about ten windows (8^10 tries) |
| A slot from a hash keyed with the cluster's secret, announced in replies | Chosen. 24 slots cost 24 bytes per reply, and reach far enough ahead for a 600 s link |

A submission that misses its slot takes the next one. With first-in, first-out queues that lateness is
permanent: every later gradient waits a whole window. Taking the newest and refusing the older one would refuse
honest work at about the loss rate. Averaging an agent's queued gradients into one row is neat, but gives the
learner rows with several base versions. Chosen: the reply names the slot that the submission got, and a late
agent skips one.

One exchange per window would deliver the policy eight rounds before it is used. Two exchanges (fetch just before
the slot, then submit) cost about 250 bytes more per window, and give fast links a lag of zero or one.

The window length has 20% hysteresis. Without it, a count that moves around 3,375 flips the length between 8 and 9,
and every announced slot is wrong.

## The population

The bound is a count from the active population. Three ways to fool it were closed:

- **Cold start and outages.** With every honest link at 300 to 600 s, the attackers are the only active agents for
  the first quarter of an hour, and 20% of them is no bound at all. `min_active_agents` is a floor. The price is a
  lasting pause if the fleet really shrinks below 40% of it. A scenario sets it to its online count, since a fixed
  default of 3,000 silently paused every smaller fleet.
- **A surge.** The active count is two windows old, so the round's own arrivals give a second estimate.
- **Slots left open by a pause.** The bound uses the chance of a slot anywhere in the open span.

The failure probability is 1%, not 0.1%: `2f + 1` is then 189 and not 203, and a round that loses one replica's
third of about 360 rows still commits. In the remaining 1% of rounds the excess is a few rows.

## Pauses must end

The first rule kept all submissions pending through a pause. If most of them are garbage (say, a sensor glitch
across the fleet), they stay pending, their agents send nothing new, and the pause never ends. Now, once every
agent has had a slot and the round still fails, all its rows are refused (`filtered` or `superseded`).

The active count needs the agents that wait through a pause. Listing them in each paused entry would cost 150 KB
per round at 150,000 online. They are counted once, at the end of the window, and only the count is committed.

## Idle rounds

On separate machines, 150,000 agents joined a cluster that had been idle for five rounds. Those rounds' slots were
still open, so the bound assumed six rounds' worth of attackers: 6,113 rows against 10,303 required, then 9,182
against 11,567, and the first version came five rounds after the fleet. A round without any row now closes its slots.
So does one with at most 40% of the expected rows ([time-to-target.md](time-to-target.md)).

## The surplus rule of 0.8.0

In an unsampled fleet, agents know their slots for 24 windows. Adversaries can therefore be active with just those of their devices whose slot is in one round.
So `f` also covers the round's **surplus**: its rows minus those that must be honest. The **expected agents** are the last window's active agents that have a slot in the round.
The honest rows are at least the slots that 80% of those active agents draw in 99% of rounds, minus one for each expected agent without a row.
After an outage of up to 480 rounds, the agents that were active before it are expected.
The surplus counts only as far as 20% of the enrolled devices, and 20% of a window's active ones, could supply it.

If the surplus is half of the rows, or too few pass the filter, the round leaves out rows of unexpected agents, with the outcome `SUPERSEDED`.
If that does not suffice, it pauses until later rounds add honest rows. Adversaries can thus delay versions, but not stop them.

Rounds of under 150 rows vary enough to pause in this way with no attack. So if `fleet.enrolled_count` exceeds 1.25 times `fleet.online_count`,
a fleet of under 1,200 gets a lower default `min_window_rounds`, and each agent submits more often.
