# review-8 (0.8.0): a rebuilt table counted other devices than its peers

A model reviewer showed 5 unstopped devices against 0, long after a restore.

**Cause.** A rebuild skips old rounds, which may be pruned, so it cannot know how much time they recorded.

**Fix.** Which leases have expired is a fact about the log that only grows. Pages and checkpoints now have it, and tables merge it by the maximum.

**Cost.** If every table is lost at once, the counts stay too high as before.

**Test.** tests/server/devices/test_replay.py::test_rebuilt_table_omits_devices_enrolled_long_after_a_restore, and test_rebuilt_table_omits_leases_that_expired_in_skipped_rounds
