# What the fixes of 0.7.0 cost in speed

`fleetgrad bench ingest --rounds 6` and `bench round --rounds 6`, three alternating runs on an otherwise idle AMD EPYC with 32 cores. Nothing was tuned.

| Median (range) | dba63b6 | 720480c |
|---|---|---|
| Submissions a second | 11,640 (11,580 to 11,680) | 11,840 (11,010 to 12,230) |
| Round p99, seconds | 0.264 (0.261 to 0.277) | 0.285 (0.266 to 0.293) |

The lookup of each row's key (record-4) is the likely cause of the 8%; it was not isolated.

`python -m benchmarks.failover --trial-count 4 --agent-count 1500 --time-scale 12 --worker-count 12`, with etcd 3.5, ran in the same way:

| Seconds; median (range) of the runs | dba63b6 | ac2c5e7 |
|---|---|---|
| Worst delay of a version | 1.98 (1.89 to 2.46) | 2.12 (1.34 to 2.47) |
| Median delay | 1.21 (1.02 to 1.24) | 1.80 (0.56 to 2.02) |

Single trials range from 0.2 to 2.5 s on both, so twelve each do not establish the difference of the medians.

All three ran again in the same way after the later fixes:

| Median (range) | dba63b6 | 03413cf |
|---|---|---|
| Submissions a second | 11,400 (11,260 to 11,470) | 11,790 (11,550 to 11,840) |
| Round p99, seconds | 0.269 (0.225 to 0.298) | 0.304 (0.264 to 0.343) |
| Round median, seconds | 0.164 (0.163 to 0.177) | 0.195 (0.194 to 0.232) |
| Worst delay of a round, seconds | 1.79 (1.68 to 1.93) | 2.06 (1.53 to 2.25) |
| Worst delay of a version, seconds | 1.79 (1.68 to 1.93) | 2.66 (1.53 to 4.19) |

In 2 of the 12 failovers of 03413cf, and none of dba63b6, the round paused (203 rows of 213 required, and 187 of 205), so the version came with the next one.
The rounds of this benchmark last 2.5 s, so a failover takes most of one. The likely cause is the higher adversary bound of [learning-1](../bugs/rounds/learning-1-chosen-slots.md).
At up to four times real time, with a small policy and 1,500 or 3,000 agents, a model tester saw no pause in 57 failovers. The worst delay was 2.28 s, on overloaded cores.

A last comparison had no warm-up run:

| Median (range) | dba63b6 | 615da67 |
|---|---|---|
| Submissions a second | 11,650 (10,930 to 12,660) | 10,640 (5 to 10,960) |
| Round p99, seconds | 0.253 (0.250 to 0.314) | 0.354 (0.299 to 0.417) |
| Worst delay of a version, seconds | 2.01 (1.91 to 6.52) | 1.98 (1.90 to 2.57) |

No failover paused a round. In the first pair of runs, the virtual CPUs waited 479 and 250 s for their host, against at most 8 s in the others.
That pair has the 6.52 s, and the ingest run that committed only one version, with 25 submissions. Its cause was not isolated.
The learner limited every ingest run of 615da67, and none of dba63b6.
