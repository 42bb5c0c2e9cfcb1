# skew-3: The correction of a slow clock expired the reports that it had collected

Found by a model tester. Only a replica whose clock was 100 hours slow had collected five devices' reports when their gateway crashed. After the clock's correction, every replica showed
the devices as `off`, and `unstopped_count` and `rolled_back_count` as 0. Release 0.6.0 also gives 0.

**Cause.** A collector dates reports by its own clock, and its peers take over those dates ([pilot-4](pilot-4-slow-clock-spreads-old-reports.md)). The correction advanced the time by which leases expire, but not the dates.

**Fix.** That of [skew-1](skew-1-corrected-clock-ends-gaps.md), which also states the cost and the limits.

**Rejected by reading.** Shifting a collector's rows at a step of its clock misses the peers' copies, and a step during a restart.

**Test.** `test_correction_of_a_slow_clock_does_not_expire_its_reports` in tests/server/test_corrected_clocks.py. In the tester's script, the correction no longer changes any replica's counts.

**Limit, by reading.** `last_fetch_time` and `is_online` of such a report keep the slow clock's error until the device fetches again.
