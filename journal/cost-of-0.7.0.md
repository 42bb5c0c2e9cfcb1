# What the fixes of 0.7.0 cost in speed

`fleetgrad bench ingest --rounds 6` and `bench round --rounds 6`, three alternating runs on an otherwise idle AMD EPYC with 32 cores. Nothing was tuned.

| Median (range) | dba63b6 | 720480c |
|---|---|---|
| Submissions a second | 11,640 (11,580 to 11,680) | 11,840 (11,010 to 12,230) |
| Round p99, seconds | 0.264 (0.261 to 0.277) | 0.285 (0.266 to 0.293) |

The lookup of each row's key (record-4) is the likely cause of the 8%; it was not isolated. Failover has not been timed yet.
