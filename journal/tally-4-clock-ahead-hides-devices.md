# tally-4: A clock that was 100 hours ahead after a restart hid acting devices

Found by a model tester, as a gap in the fix of count-4. Five devices got a permission from one replica. After a rollback and `rollout set 0`, `unstopped_count` and `rolled_back_count` were 0:

1. on every replica, if that one restarted 100 hours ahead and then with the right clock (2 of 5 runs);
2. on that replica, while its clock was ahead (2 of 2 runs).

**Cause.** In case 1, no peer collected between the restarts, so the worker saved ages that included the false downtime. It then ignored the negative downtime of the correction.
In case 2, the collector expired leases and report gaps by its own clock alone.

**Fix.** A worker also saves each age without downtimes. A negative downtime reduces an age down to that minimum.
An admin process sends its time with its reports, and leases, gaps and restores expire by the lower median of the replicas' clocks.

**Options that failed.** With the earliest clock, one slow replica extends the leases that every other replica counts. Rejected by reading: ignoring downtimes shows devices as online after a long outage.

**Test.** `test_uncollected_runs_with_a_clock_ahead_do_not_shorten_a_lease` and `test_collector_whose_clock_is_ahead_expires_leases_by_the_clock_of_a_peer` in tests/server/test_missing_reports.py.
The tester's script now gives 5 and 5 on every replica, in 5 runs of case 1 and 1 run of case 2.

pilot-4's test has a second peer with a right clock, and the same assertion. With only the slow peer, its expired lease would last 7000 s longer.

**Cost.** A replica that has heard from only one peer, whose clock is slow, counts leases for longer by that clock's error. The worker's file has 9 more bytes per device before compression.

**Limits, by reading.** Case 2 remains if most clocks are ahead, or if no peer's admin process has answered since the restart. `is_online` and `agents suspects` use the replica's own clock.
