# Checks of release 0.9.0's installation and earlier bugs

Each is one run, on a machine with 32 cores and a load average of 60 to 190. [The audit](release-audit-third-round.md) has the runs on separate machines.

| On two shared cores | Commit | Result |
|---|---|---|
| `make demo` in a fresh clone, with the installation | 105ee19a | 4:38, with no violation |
| `make test` there | 105ee19a | 6,712 passed in 35:20, with 2 skips and 47 expected failures |
| `pip install` of a git URL outside the checkout, then `demo --seconds 60` | 81b099ed | 78 s and 85 s, with no violation |

## Scripts that showed the bugs of 0.8.0

At 7ca2aa9c, 78 of the 84 scripts report no bug.

| Script | Result | Why |
|---|---|---|
| `paused_cluster_never_prunes` | The bug shows | leads-6 is open |
| `superseded_rows` | The bug shows | listed-20 is open. It did not show in an earlier run |
| `check_roles` | Error | It lacks the new request `RevokeIndexes`. With that request, no role exceeds its rights |
| `min_generation_equals_devices` | Error | It expects the generation that was passed, and the devices now follow the next one |
| `throttled_restore`, `rehearsal_overwrites_backup` | Error | They omit the kind of restore, which is now required. With it, neither shows its bug |

An earlier run found [schedule-1](../bugs/stop-counts/schedule-1-ramps-search-every-exclusion.md). The nine input cases of 0.8.0's bugs passed at b0291286.
