# The tail of failover

**Problem.** With 80 ms between replicas, the worst of 63 failovers delayed a version by 2.52 s, against a median of 1.0 s and a goal of 2.5 s.
The suspected cause was repeated split votes in etcd.

## Split votes

Two survivors split their vote if their timers fire within a one-way delay of each other. A Monte Carlo model has etcd's ten random ticks, its
pre-vote, and the rule that a member refuses to vote until its own timeout has passed. With 0.25 s added for the commit, it gives the measured
median, and 2% of trials over the goal. Each row has 60,000 elections.

| Timeouts of three members, ms | Median and p99 of the election, s | Over the goal at 80 ms | Over 1.5 s at 2 ms |
|---|---|---|---|
| 500, 500, 500 | 0.78, 2.50 | 2.0% | 0.9% |
| 400, 400, 400 | 0.66, 2.21 | 0.9% | 0.2% |
| 300, 300, 300 | 0.54, 2.08 | 0.6% | 0.06% |
| 500, 700, 1,000 | 1.26, 2.73 | 4.0% | 17% |
| 300, 400, 500 | 0.71, 1.89 | 0.3% | 0.1% |
| 250, 350, 500 (chosen) | 0.71, 1.71 | 0.13% | 0.07% |

silent-failover.md rejected different timeouts because it assumed the fourth row. Spreading them downwards has no such cost. A follower with a short
timeout cannot depose a live leader, because the others refuse its pre-vote. A leader with one steps down sooner when it hears no majority.
In the model a tick is a tenth of each timeout; the product keeps ticks of 50 ms on all members.

## The real cause of the worst trials

Two clusters ran side by side on the same three machines, at four times real time.

| Code | Trials | Median, s | Worst three, s |
|---|---|---|---|
| Equal timeouts | 43 | 1.04 | 2.49, 2.06, 1.66 |
| Different timeouts | 43 | 1.02 | 2.41, 1.88, 1.81 |
| And the fix below, with a faster learner | 100 | 0.88 | 1.75, 1.63, 1.62 |

So the guess was at most half right: 43 trials cannot show the timeouts' gain. In four of the five worst trials, the standby's step took 1.4 to 1.7 s instead of
0.2 s, because it was not prepared. Each of those replicas had been frozen six to eight rounds earlier, during a preparation. That preparation
then seemed to take most of a round, and the standby skipped the next ones to keep its duty cycle. The estimate is now the shorter of the last two.
