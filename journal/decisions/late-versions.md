# Late versions: storms, restarts, partitions and carrier outages

Unless stated, each figure is one run on separate virtual machines.

## Reconnection storms

At 150,000 online, a storm delayed a version by 20.7 s while the gateways were 30% busy. The first guess was their admission queue, and
the plan was to admit agents with a near slot first. But they dropped no first contact. The agents were served and then did not submit.

1. An agent that connected after the scheduled close was told of the next round, and aimed at that round's close: 15 to 24 s late.
2. An agent whose reply arrived around the close gave up the slot as unreachable, although the round was waiting for it.

`experiments/reconnection_storms.py`, with storms 16, 14 and 12 s before a close:

| Agents | Machines for the agents | Delays |
|---|---|---|
| 0.5.0 | 1 | Paused, paused, 22.0 s |
| With the first cause fixed; replicas were also partitioned in this run | 1 | 4.2 s, 3.6 s, paused |
| With both | 1 | 0.1, 2.0 and 2.3 s |
| With both, and a fourth storm at 10 s | 4 | At most 0.3 s |

One machine needs about 15 s at 95% of its cores to connect 150,000 agents, which is the rest of the delay. The fix is in the agent, so
earlier firmware still has the delay. Gateways could shorten it by announcing a false clock; that was not built.

## The first version after a restart

With a lag limit of 20, the waiting round got 108 to 130 of its 131 rows. An agent whose delay exceeds about 20 s cannot know of the
outage in time to repeat. It already sent a hedge, but at the same instant as the submission. With a round trip of one to six rounds, the
hedge now aims at the middle of the wait. A third copy would have cost about a tenth more traffic. The price is that a lost submission of
such a link waits for its next slot.

| Code | Seconds, for a restart 1, 6, 11, 16, 21 and 26 s before a round is due |
|---|---|
| 0.5.0 | 25, **30.2**, **35**, **40**, 15, 20 |
| With the delayed hedge | 13, 28, **35**, 10, 22, 12 |
| And the fixes for storms, and other changes of this release | 16, 20, 11, 21, 15, 12 |

All replicas shared one 6-core machine. Rounds close with barely enough rows, so a miss remains possible.

It did recur. The final code took 16, 13, 16, 29, 12 and 13 s in one run. With four clusters on one 8-core machine it took 17, 16, 26, 28, **36** and **34** s,
and 17, 19, 14, 17, **45** and **37** s at the default lag limit. In each miss, an overdue round paused with 86 to 98 of its 130 rows, and the next round
waited again. In three of them, a paused round's slots stayed open, which raised the requirement to about 237.

To separate the code from the shared machine, each cluster then got four cores of its own, with restarts 26, 21 and 26 s before a round on two seeds.
The final code took 19, 15, 26, 20, 17 and 23 s, and commit 9fee337 took 20, 14, 15, 20, 15 and 14 s. So there was no miss, but by the third outage the final
code has about 20 fewer rows in the waiting round. The cause was not found.

## Partitions

The report was 22 to 25 s. It did not appear with etcd 3.4.16 (0.4 to 1.5 s), nor with 3.5.30 after partitions of 30 s (3.6 to 4.4 s
with three replicas; 5 to 6 s, and once 11 s, with five). The watchdog restarted only a member without a leader. But each peer stream
resumes at its own retransmission, near 26 s and then near 52 s. If the network heals among the first of these, the member hears its leader and
cannot commit for 25 s. A partition of 26.5 s did produce that state, though only the new code was run on it.

After a partition the supervisor now tries a write, and a member that returns to a leader restarts after 0.6 s instead of 3 s. Five
trials took 2.2, 5.4, 2.6, 2.4 and, with all three separated, 5.0 s. The 5.4 s included 2 s in a database check, which is now
skipped; that was not measured again.

`experiments/replica_faults.py` later found 7.6 and 8.0 s among 28 trials, with two causes. A member that heard its leader before any peer had answered
was taken for recovered, and then got the long timeout. And after the restart, the leader's stream could take seconds to attach, apparently because it was
blocked in a write to the old connection, which a FIN does not end. The member now stays blocked until a write succeeds, and its sockets are reset. Measured
together, 30 trials on a machine with a load average of 50 took at most 5.1 s, and 8 on a less loaded one at most 3.2 s.

## Blocks after paused rounds

Agents assumed that at most three rounds pause before their slot. Two blocks cover every version within one rotation, so no guess is needed up
to a lag of 30. Beyond it, always sending two blocks cost a 600 s link 6% more traffic, and dropping the block for a missed slot made late
submissions stale. Those links now cover seven pauses and a missed slot, so a longer pause can still make their gradients stale.

## A carrier's outage

The default fleet paused 0 or 1 of the outage's 120 rounds already. The reported 8% matches a fleet of 750, whose window is at its
minimum: 60% of 94 rows is 56, and the bound requires 59.

| Option | Verdict |
|---|---|
| Lower `f` to under half of the rows that came | Never pauses, and is sound on average. But adversaries know their slots, and one who can throttle a carrier picks the rounds in which it has a majority |
| Always use a window of 8 | No pause at 3,000 online, but about 54 KB an hour |
| Add a second slot to the current window | Adversaries learn of it first, and replicas of 0.5.0 would disagree on the slots |
| Go below `min_window_rounds` | Doubles a small fleet's traffic, and half of its pauses come before any window can change |
| Cut the windows after the next, once a round may lack rows | Chosen |

| Paused rounds, in `simulate` | 0.5.0 | Now |
|---|---|---|
| 60% of 3,000, lag limit 20 | 7 | 7 |
| 50% of 3,000 | 22 | 9 |
| 46% of 3,000 | 44 | 27 |
| 60% of 750, where only the choice of blocks differs | 20 | 15 |

The goal of 99% is missed for small fleets and for a lag limit of 20. The cut-off test with 45% of its fleet commits over 70% of its rounds again.

## A 600 s link in two-hour sessions

Nothing was changed. A session must fetch a fresh version before its first gradient, and one round trip of 1,200 s leaves
`exp(-1 / 6)`, or 84.6%, of the windows of an exponential session. That is below the goal of 85% before any loss.
This limit was wrong: see [one-round-trip.md](one-round-trip.md).
