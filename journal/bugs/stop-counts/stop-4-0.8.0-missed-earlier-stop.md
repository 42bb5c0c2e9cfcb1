# stop-4 (0.8.0): after an undone stop, `--wait` counted no acknowledgement

A model tester ran `set 0`, `set 1` and `set 0 --wait` without a poll between them. It failed with 100 of 101 stopped. The fix of limits-2 had caused it.

**Cause.** A device counted only if its lease was later than the previous stop, even if it had never heard of that stop.

**Fix.** Only an acknowledged earlier stop disqualifies a lease. `released_index` now omits a stop while it lasts, so a later command does not erase that difference.

**Cost.** A second pass over the table for each `rollout set`. If the table learns of the earlier acknowledgement only after the new command, the device counts once it acknowledges that too.

**Test.** tests/server/devices/test_stop_wait.py::test_acknowledgement_counts_although_the_device_missed_an_earlier_stop, and the property in test_wait_invariant.py
