# Upgrades, downgrades and a year of job updates

## An earlier release on newer data

Release 0.4.0 took 0.5.0's entries for damage and set every archive aside. Neither can be changed now, but both refuse an archive
whose `user_version` exceeds 2. So format 3 has no new table, and exists only to be refused.

| Option | Verdict |
|---|---|
| Raise the format only with the first entry that an old release cannot read | Would let a canary go back. But 0.4.0 and 0.5.0 share format 2, and every 0.5.0 log has such an entry |
| Adopt an archive that was set aside, if it verifies | Every real repair would first verify gigabytes of damage |
| Always raise it | Chosen. The reproduction now restarts as `ready` |

An archiver also discarded its archive when a majority had applied an entry that it rejected. Peers with a later format no longer count.

## The migration that grew the log

The migration called the write path below the point where it waits for the archive. Its last write was planned on an archive that
lacked the part just committed: `part_indexes=[2] are not within head_index=1`, seven times in 90 s. Every write now waits.
Waiting fixes that cause only, so a part that the log already holds is also reused: no failure of any kind can append it twice.

## Memory

The learner grew from 205 to 402 MB in five updates. The cycle was in a cache of the simulator, but the reason that it stayed is general:
replicas raise the collector's threshold to 100,000, so a full collection almost never runs, and a user's environment can have cycles too.
The learner and the evaluator now collect when they drop a job.
