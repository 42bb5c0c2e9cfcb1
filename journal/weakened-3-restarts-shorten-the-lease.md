# weakened-3: Restarts shorten the lease of a device with a correct clock (open)

Found by the model tester of the `review` area. 2711b1b lowered the expected acting time of an offline device from 94 or 95 hours to 48 with hourly
restarts, and to 84 with one every 7 hours. The original limit fails in both cases, with exactly those times.

**Cause.** A restart costs at least `MAX_UNSAVED_SECONDS`, so that a frozen clock [cannot extend the lease](lease.md). The manual states this, and the device
stops early, never late.

**Status.** No fix was tried. `test_restarts_do_not_shorten_the_lease_of_a_device_with_a_clock` in tests/known_issues/test_loosened_limits.py is expected to fail.
