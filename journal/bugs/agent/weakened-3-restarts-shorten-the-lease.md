# weakened-3: Restarts shorten the lease of a device with a correct clock

Found by the model tester of the `review` area. 2711b1b lowered the expected acting time of an offline device from 94 or 95 hours to 48 with hourly
restarts, and to 84 with one every 7 hours. The original limit fails in both cases, with exactly those times.

**Cause.** A restart cost at least `MAX_UNSAVED_SECONDS`, so that a frozen clock [cannot extend the lease](../../decisions/lease.md). The device
stopped early, never late.

**Fix.** Each session states how long it can stay unsaved, and a restart costs at least that. While a restored lease is not renewed and the wall clock advances, the agent saves
every 30 s, or every 1/128 of its uptime. The first restart after a fetch still costs an hour.

Trusting an advancing clock was rejected without a trial: a clock that resumes from the last save would hide the running time after that save.

**Test.** `test_restarts_do_not_shorten_the_lease_of_a_device_with_a_clock` has the original limit, and `test_clock_that_resumes_from_the_last_save_adds_no_acting_time` the opposite risk.
Both are in tests/agent/test_lease.py.

**Cost.** A device that restarts offline writes its session up to 120 more times in the first hour, and by calculation about 700 more times in 96 hours. The session has the optional field `max_unsaved_seconds`.
