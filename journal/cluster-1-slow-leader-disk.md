# cluster-1 (open)

Found by a model tester on a live cluster. With `election_timeout_ms` of 1000 or more, a slow disk on etcd's leader makes all replicas refuse requests, even a stop.

**Cause, by reading.** `is_slow_leader` ignores the disk's latency.

**Fix and test.** None yet.
