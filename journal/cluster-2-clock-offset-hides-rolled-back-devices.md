# cluster-2: a clock offset hides devices on a rolled-back version (open)

**Found by** a model tester of the cluster, in one run with a passing control. Release 0.6.0 was not run.

**How it showed.** One replica's clock was an hour ahead while ten acting devices fetched. They went offline, the clock was corrected, and an operator
rolled back. 33 s later, `rollout show` had `rolled_back_count` 0 and all ten on `latest_version`. The control had 10 and `older_version`.
`unstopped_count` was right.

**Cause.** `DeviceReports.read_rows` compares a report's time, by the collecting replica's wall clock, with the rollback's time in the log.
After a correction, a row keeps its future time, because a collection requests only recent reports. In a unit test, a constant offset has the same result.

**Fix.** None was attempted, for lack of time. These options were considered by reading only:

- Collecting everything again after the clock steps back does not repair a constant offset, or a report that no worker or peer still has.
- Counting future rows as older than the rollback works only until the clock reaches their time, and not for a constant offset.
- Recording the served version with each report, and comparing it with the rollback's version, needs no clock. This is the option to try.
  `REPORT_RECORD` and the saved `_ROW` have a fixed size and no format marker. Peers must therefore negotiate the longer record in both the request and
  the response, and the file needs a marker. Reports from 0.6.0 have no version and still need the comparison of times.
  `add_records` also selects a device's newest report by time, and should compare versions first.

**Test.** `tests/known_issues/test_report_clock_offset.py`: strict expected failures for a corrected and a constant offset, and a passing control.

**Cost.** None; the product is unchanged.
