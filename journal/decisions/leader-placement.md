# Both leaders move to the most central replica, and the pull arrives at the close

With sites a, b and c at round trips of 30 (a to b), 55 (b to c) and 80 ms (a to c), an append from b took 80 ms, of which 64 were waiting. That is two round trips of 30:
one to etcd's leader at a, and one from there to a majority. An append is a single request. The two leaders were elected independently, and by chance.

The distance in a round, in milliseconds, for replicas at a, a, b, b and c:

| Learner, etcd's leader | Pull | To etcd's leader | Majority | To the farthest replica | Sum | With a pull that arrives at the close |
|---|---|---|---|---|---|---|
| b, b | 55 | 0 | 30 | 27 | 112 | 85 |
| b, a | 55 | 15 | 30 | 40 | 140 | 112 |
| a, a | 80 | 0 | 30 | 40 | 150 | 110 |
| c, a | 80 | 40 | 30 | 40 | 190 | 150 |
| c, c | 80 | 0 | 55 | 40 | 175 | 135 |

| Option | Result |
|---|---|
| The learner follows etcd's leader, and nothing else | **Wrong guess.** From (b, a) to (a, a), it saves 2 ms |
| etcd's leadership follows the learner | It would fight the supervisors that move it away from slow disks and links |
| etcd's leadership moves to the most central replica, and the learner follows | Chosen. It also shortens the farthest gateways' confirmations, from 110 to 85 ms of distance |
| The gateway holds the pull until the close | It needs a new field, and a clock that the gateway lacks |
| The leader sends each request half of that worker's shortest recent round trip early | Chosen. A distant worker then closes when the leader's own does, and no longer up to 40 ms later |

Neither move affects safety, since an append is a compare-and-swap. Nothing moves within one site.

- etcd's leader needs 30 s of samples and a gain of 15 ms and 10%. Each of its transfers doubles its wait before the next.
- A learner needs 10 rounds without a restart or a failure. One that fails only as the leader thus delays at most one round in 10.
- **What failed:** with rounds of 3 s on a busy machine, the preparation took 2.6 s of CPU time, so standbys skipped it. Each handover then delayed a round by 6 s, and the next one paused.
  So a learner now also needs a preparation of under a quarter of a round.

**Costs.** The loss of one machine now usually removes both leaders, which was already the slowest failover. A transfer of etcd's leadership made the new leader's supervisor report `no_quorum` for 0.2 s.

## Measured

`python experiments/distant_sites.py --sites cab --submissions 300 --round-seconds 3`, with three replicas on one busy machine, happened to begin with etcd's leader at a. It moved to b after 33 s, and the learner 9 s later.
The last pull then arrived 30 ms after the close, for a round trip of 58 ms, and an append took 38 ms. The farthest archive had the entry 39 ms after that.

With 3,000 rows and both leaders at b by chance, the last pull arrived after 60 ms in commit 1d13ec07 and after 29 ms now. The last gateway had applied the entry after 302 and 222 ms, in one run of six rounds each.
A run on a busier machine, in which etcd's leadership had to move from a, took 265 ms.
With `--sites acb --submissions 300 --round-seconds 8`, both leaders began at a. etcd's moved to b after 28 s and the learner after 86 s. No round paused, and the last acknowledgement then left after 162 ms.
