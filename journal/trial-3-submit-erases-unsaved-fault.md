# trial-3: A C `submit` erased a fault that the last `fetch` had not saved

Found by a model tester on a live cluster, as a regression of [outlier-6](outlier-6-stopped-submit-counts-as-unstopped.md). After `fetch --fault 2` with failing writes, a `submit` removed the device from `sensor_faults`.

**Cause.** A failed save left the earlier report's file, which `submit` repeated.

**Fix.** A failed save deletes that file, so `submit` leaves the cluster's copy unchanged. In the tester's script, both devices with failing writes now stay listed.

**Test.** `test_submit_keeps_a_fault_that_the_last_fetch_could_not_save` in tests/c_client/test_program.py.

**Still open.** The earlier file also stays if it cannot be deleted, or if release 0.6.0 ran the last `fetch`, as after a firmware rollback. The next `fetch` reports the fault again.
No fix was tried. `test_submit_keeps_the_fault_of_a_fetch_by_the_released_program` in tests/known_issues/test_clients.py is expected to fail.
