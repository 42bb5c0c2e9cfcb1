# Failover without enough CPU time

**Problem.** Two runs of `bench failover` on an overloaded machine had worst delays of 53 and 60 s, against 1.5 s on an
idle one. They kept no logs. Adding busy processes reproduced two separate causes.

## A starved fleet

The benchmark on four cores with six busy loops, and for part of the time a test suite, reported 90 s for its first
trial. The logs show another learner within 2 s of the kill, and every round committed on schedule. But the rounds were
pauses: the simulated agents had computed 3, 11, 30 and 48 gradients where 75, 133, 189 and 245 were required. A run
of seven pauses also occurred before any kill, and seven or eight rounds are 53 or 60 s. This matches the original
runs, in which late trials were late by whole rounds.

The cluster was right to pause, and the benchmark was wrong to present that as a failover time without comment. It now
reports each trial's pause reasons, and the delay of the rounds beside that of the versions. With five busy loops and
eight trials, the worst version was 15.2 s late and the worst round 1.99 s.

## Starved replicas

The new fault `load/cpu_starvation` starves only the replicas. One of its first four runs on five replicas committed one
round in 47 s, while the learner changed at least seven times. This was a defect: a congestion collapse.

A transaction was sent again every 0.2 s, because etcd loses what it forwarded to a dead leader. The first response
cancelled the other attempts, which closed their connections. So once a response took longer than 0.2 s, each transaction
cost several Raft proposals and several TLS handshakes, which made responses slower still.

`experiments/starved_cluster.py` counts the rounds, out of 20, that three replicas commit on one core beside 4, 8 or 12
busy loops. A replica then has a seventh to a fifteenth of the core. Each cell has four trials.

| Change | 4 loops | 8 loops | 12 loops |
|---|---|---|---|
| None | 0, 0, 0, 1 | 0, 0, 0, 0 | 0, 0, 0, 0 |
| Let the other attempts finish | 0, 0, 1, 18 | 0, 0, 0, 2 | 0, 0, 0, 1 |
| Wait three recent response times between attempts | 0, 0, 2, 6 | 0, 0, 0, 0 | 0, 0, 0, 0 |
| Both (chosen) | 1, 17, 19, 19 | 0, 9, 18, 19 | 0, 0, 2, 15 |
| Both, again beside the next three | 6, 14, 17, 20 | 10, 11, 15, 19 | 1, 1, 9, 19 |
| Both, and a longer wait for each unanswered attempt | 15, 19, 20, 20 | 2, 10, 12, 18 | 1, 7, 10, 20 |
| Both, and reads and status requests continue after their timeout | 19, 19, 20, 20 | 1, 16, 19, 20 | 6, 13, 13, 15 |
| All four | 17, 18, 19, 19 | 10, 14, 14, 15 | 2, 6, 8, 16 |

Neither of the first two changes works alone, probably because a cancelled attempt never reports its response time. The
interval uses the fastest of the last three responses, so the one slow response of a failover does not slow the next.
The last three variants are better on average, but by little more than the two runs of the chosen one differ, so they
were not kept. Letting reads continue is the one to measure again.

The collapse is rarer and not gone: under this much starvation some trials still commit almost nothing. The fault's own
time to a new version was too variable to show the gain (4 to 23 s in five or six runs of each of the first four variants).
