# tally-4: A clock that was 100 hours ahead after a restart hid acting devices

Found by a model tester, as a gap in the fix of count-4. Five devices got a permission from one replica. After a rollback and `rollout set 0`, `unstopped_count` and `rolled_back_count` were 0:

1. on every replica, if that one restarted 100 hours ahead and then with the right clock (2 of 5 runs);
2. on that replica, while its clock was ahead (2 of 2 runs).

**Cause.** In case 1, no peer collected between the restarts, so the worker saved ages that included the false downtime. It then ignored the negative downtime of the correction.
In case 2, the collector expired leases and report gaps by its own clock alone.

**Fix.** A worker also saves each age without downtimes. A negative downtime reduces an age down to that minimum.
An admin process sends its time with its reports, and leases, gaps and restores expire by the earliest of the replicas' clocks.

**Options that failed.** The median clock hid devices ([median-1](median-1-slow-clock-hides-devices.md)). Rejected by reading: ignoring downtimes shows devices as online after a long outage.

**Test.** `test_uncollected_runs_with_a_clock_ahead_do_not_shorten_a_lease` and `test_collector_whose_clock_is_ahead_expires_leases_by_the_clock_of_a_peer` in tests/server/test_missing_reports.py.
With the median clock, the tester's script gave 5 and 5 on every replica, in 5 runs of case 1 and 1 run of case 2.

**Cost.** If one replica's clock is slow, every replica counts leases for longer by that clock's error. The worker's file has 9 more bytes per device before compression.

**Still open.** Case 2 remains if all clocks are ahead, or until a peer's admin process has answered after the restart. The replica then has no other time, and its state equals that after a real outage of 100 hours.
`test_clock_ahead_hides_no_device_without_the_time_of_a_peer` in tests/known_issues/test_operator.py is expected to fail. `is_online` and `agents suspects` use the replica's own clock.
