# count-4: A clock that was corrected during a restart hid acting devices

Found by a model tester, as a gap in the fix of repeat-6. Five devices got a permission from a replica whose clock was 100 hours behind. It restarted with the right clock
before a collection. After a rollback and `rollout set 0`, `unstopped_count` and `rolled_back_count` were 0 on every replica.

**Cause.** A worker added its downtime to the ages of the saved reports, and measured it with its own wall clock. A step of under 96 hours shortened the leases as well.

**Fix.** A worker also records the clock in each collector's request. The shutdown's time is by the latest of those clocks, and the restart's by the earliest.

Rejected by reading: discarding the file after a long downtime misses smaller steps, and the monotonic clock does not span a reboot.

**Test.** `test_clock_step_across_a_shutdown_does_not_shorten_a_lease` in tests/server/test_missing_reports.py. The tester's script now gives 5 and 5 on every replica.

**Cost.** If clocks differed during a worker's run, saved reports appear newer, by at most the downtime.

**Limit, by reading.** The slow worker must have had one request from a collector with a right clock. Each collector sends one every 30 s.
