# ledger-2: a returning replica's saved clock sample makes expired leases count again

**Found by** a model tester, with libfaketime in the replicas' processes. The samples came with the fix of skew-1.

**How it showed.** Five devices had a lease before a rollback and `rollout set 0`. One replica's slow clock was corrected, and another replica was then down for 100 hours.
`unstopped_count` and `rolled_back_count` were 0 until it returned, and then 5 on every replica. With a clock error of 150 hours, they were 5 at hour 190 and 0 at hour 197.
With 6 hours, they were 5 at hour 100 and 0 at hour 190. Without an error, they stayed 0. It only overcounts, and hides no device.

**Cause.** `DeviceReports._load_rows` adds the downtime to a sample's time, but does not subtract it from `remaining_seconds`. The peers adopt the sample.

**No fix was attempted.** The downtime comes from the wall clock. After a start with a clock that is ahead, as in [tally-4](tally-4-clock-ahead-hides-devices.md),
a subtraction would discard a sample that is still needed, and could hide devices that may act. That is worse than the overcount.

**Test.** `tests/known_issues/test_saved_clock_samples.py`, a strict expected failure.

**0.8.0** closes this bug: see [acknowledged-stops](../../decisions/acknowledged-stops.md).
