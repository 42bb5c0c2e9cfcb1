# trial-3: A C `submit` erased a fault that the last `fetch` had not saved

Found by a model tester on a live cluster, as a regression of [outlier-6](../stop-counts/outlier-6-stopped-submit-counts-as-unstopped.md). After `fetch --fault 2` with failing writes, a `submit` removed the device from `sensor_faults`.

**Cause.** A failed save left the earlier report's file, which `submit` repeated.

**Fix.** A failed save deletes that file, so `submit` leaves the cluster's copy unchanged. In the tester's script, both devices with failing writes now stay listed.

**Test.** `test_submit_keeps_a_fault_that_the_last_fetch_could_not_save` in tests/c_client/test_program.py.

**Second cause.** The earlier file also stayed if the `fetch` could not delete it, or if release 0.6.0 ran that `fetch`, as after a firmware rollback.

**Second fix.** The report is saved with the counter of each request. `submit` discards it if the session has another counter, which every release advances,
or if a gateway refuses a request as `REPLAYED`, which reveals a `fetch` that could write nothing.
On a live cluster, two `submit` commands erased the fault in both cases before the fix, and in neither after it. The first case used the program of 0.6.0.

Never repeating a report was rejected without a trial, because it reopens outlier-6.

**Second test.** `test_submit_does_not_repeat_an_outdated_report` in tests/c_client/test_program.py.

**Cost.** Each request replaces two files instead of one. A duplicated request, a failed write or a crash between the two also discards the report.
A stop that a later `submit` receives then counts in `unstopped_count` until the next `fetch`.

**Still open.** After a `fetch` that could write nothing, only the refusal shows that the report is outdated. If it is lost, or the gateway has not seen that `fetch`, `submit` still erases the fault until the next `fetch`.
`test_submit_keeps_an_unsaved_fault_if_the_replay_refusal_is_lost` in tests/known_issues/test_clients.py is expected to fail.
