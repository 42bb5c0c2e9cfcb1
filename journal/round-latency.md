# From the close to the acknowledgement

The goals were a p99 of 0.25 s on two cores, and 0.5 s at 600,000 online. Both are missed at large rounds.

## Where the time goes

| Stage, in ms, without the corrective steps | 3,000 rows | 12,500 rows on 8 cores |
|---|---|---|
| Pull | 15 | 40 |
| Select | 13 | 80 |
| Decode | 17 | 65 |
| `compute_step` | 115 | 130 |
| Diagnosis | 25 | 120 |
| Manifest and validation | 12 | 60 |
| Append and archive | 45 | 130 |

The computation was timed under a profiler, which inflates it, and the rest comes from the learner's log. Each acknowledgement then takes
0.1 ms of a gateway worker, and no function has more than a fifth of that.

## Changes

| Change | Gain |
|---|---|
| Keep the connections to the gateways open. They expired after 15 s, so each pull made 20 TLS handshakes | 140 to 15 ms at 150,000 online |
| Sort once, build fewer tuples, and compress at level 1 for 3% more bytes | 268 to 202 ms at 12,500 rows with a trivial learner, on a busy machine |
| Keep freed matrices mapped | 132 to about 103 ms at 3,000 rows, with larger thresholds than those chosen |
| Start the preparation 3% of a round after the close, and in every round on a standby | Not measured alone |
| Threads from 1,024 rows instead of 4,096 | 8% on one machine and a loss on another. Dropped |
| Compute the round early, and append it at the close if nothing else arrived | Not built. It would flatter the benchmark, since a real fleet always has a late arrival |

| `bench round`, p99 | 3,000 rows | 250 rows |
|---|---|---|
| 0.5.0 | 0.49 to 0.50 s, and once 0.59 s | 0.19 s |
| The trusted step, all prepared before the close; without the allocator's setting | 0.41 s | 0.10 s |
| And variance-reduced corrective steps, which rerun the simulator after the close | 0.46 to 0.58 s | 0.22 s |

So the corrective steps take back what the rest gained. At 600,000 online, the entry reached the archive after 0.65 to 0.79 s without them.

## Failover with 80 ms between replicas

The worst two of 63 trials took 2.52 and 2.39 s, against a median of 1.02 s. Nothing was changed in etcd's election, whose split votes are the
probable cause (silent-failover.md), so the better tail than 0.5.0's 3.1 s may be chance.
