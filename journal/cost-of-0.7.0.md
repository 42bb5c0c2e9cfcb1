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
