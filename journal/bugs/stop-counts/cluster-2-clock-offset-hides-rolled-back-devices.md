# cluster-2: a clock offset hid devices on a rolled-back version

**Found by** a model tester of the cluster.

**How it showed.** One replica's clock was an hour ahead while ten acting devices fetched. They went offline, the clock was corrected, and an operator
rolled back. `rollout show` had `rolled_back_count` 0 and all ten on `latest_version`.

**Cause.** `DeviceReports.read_rows` compared a report's time, by the collecting replica's wall clock, with the rollback's time in the log.

**Fix.** A report has the log index from which its fetch was answered. That index orders it against a rollback, and against the device's other reports.
A version would not do for the latter, since a change of the rollout creates none. After a step of its clock, a replica collects every report again.
A restore reuses indexes, so reports with another cluster's ID are ignored.

Collecting again alone would not repair a constant offset. Counting future rows as old would work only until the clock reaches them.

**Test.** `test_clock_does_not_order_a_fetch_and_a_rollback` and `test_report_of_an_earlier_entry_replaces_no_later_one` in tests/server/test_missing_reports.py.

**Cost.** A report takes 22 bytes instead of 14, and the file has a new format, which 0.6.0 ignores. A worker answers 0.6.0's request in the old format.
Reports that 0.6.0 received have no index, and are still ordered by time.
