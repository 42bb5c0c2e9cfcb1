# outlier-6: A C `submit` that received a stop stayed in `unstopped_count`

Found by a model tester on a live cluster, as a regression of [lease-6](../c-client/lease-6-submit-erases-released-report.md). It affected devices that pass neither `--activity` nor `--fault`.

**Cause.** `submit` took a report of two zeros for a missing one, and asked the cluster to keep its record, including the permission.

**Fix.** Each `fetch` marks its report as recorded, and `submit` repeats any recorded report.
Clearing the permission in the gateway was rejected without a trial: another gateway may have the device's newest record.

**Test.** `test_submit_without_activity_records_the_stop_that_it_receives` in tests/c_client/test_program.py.

**Cost.** The first `fetch` writes one more file. A `submit` on 0.6.0's state still counts until the next `fetch`.
