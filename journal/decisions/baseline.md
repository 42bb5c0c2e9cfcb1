# The baseline commit

`33c7887` is the first measured commit that runs the main job with all seven learning steps, on a real three-replica
cluster. Later versions are measured against it. Its defaults were 375 rows per round and 32 episodes per gradient.

| Figure | At `33c7887` | How |
|---|---|---|
| Return after 1 fleet hour, `mixed` attack | -2.863 (thermostat -4.303) | `simulate scenarios/murrow.toml --hours 1`, seed 0 |
| Return after 6 hours | -2.82 | The same, at its parent `5f3166d`, which has the same learner |
| Bytes per online hour; most in any hour | 23,017; 26,943 | The 1-hour run |
| Step time: close to commit, 375 rows | 0.12 s | `bench failover`, its rounds without a fault |
| Close to acknowledgement, 3,000 rows, p99 | 0.80 s (0.77 to 0.89) | `bench round --rounds 12 --round-seconds 2`, three runs |
| Ingest | 9,860 a second (9,190 to 10,580) | `bench ingest --rounds 8`, three runs |
| Failover, worst commit delay | 1.71 s | `bench failover --trial-count 6`, on 8 busy cores |
| Simulation speed | 50 times real time (47 to 50) | The 1-hour run, three times, on 32 idle cores |

The first end-to-end run was earlier, at `aafc5eb`. Its learner had no collusion filter and stopped at a return of
-3.37; [the estimator's entry](estimator-and-network.md) says why.
