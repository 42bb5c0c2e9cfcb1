# count-5: A run of 0.6.0 between two runs of a later release hid its permissions

Found by a model tester, outside the documented procedure. Five devices got their first permission from a replica that had returned to 0.6.0.
After its second upgrade, a rollback and `rollout set 0`, `unstopped_count` and `rolled_back_count` were 0 on every replica.

**Cause.** 0.6.0 leaves a worker's saved reports in place. The next worker inherited them, so collectors saw consecutive runs and recorded no gap.

**Fix.** Every supervisor overwrites the file `disk-probe` from its start on: 0.6.0 with zeros, and this release with ones. A supervisor that does not find ones deletes the workers' files,
and collectors then record a gap, as after a crash.

Rejected by reading: an answer in 0.6.0's format, or its `device-reports` file, can take 30 s to appear, so either misses a shorter run.

**Test.** `test_devices_that_release_0_6_0_may_have_permitted_between_two_runs_are_counted` in tests/cluster/test_restarted_counts.py.
The tester's script, with the real 0.6.0, now gives the upper bound of 24 devices in the rollout, and still 5 without the downgrade.

**Cost.** A deleted `disk-probe` makes the counts upper bounds for 96 hours.
