# outside-5 (0.8.0): The upload does not resume on a slow link

Found by a model tester. Every write of a 4 MiB segment timed out.

**Cause.** The segment's size was fixed, and three archivers retried in step.

**Fix.** A failed write halves the size, down to 32 KiB, and a successful one adds 32 KiB. Retries have jitter. The store's timeouts belong to another fix.

**Cost.** More objects after failed writes. One entry, and a snapshot's part, cannot be split.

**Test.** `test_backlog_passes_a_link_on_which_large_writes_time_out` in tests/repository/test_log.py.
