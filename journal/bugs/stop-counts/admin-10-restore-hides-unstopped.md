# admin-10: A restored cluster reported no unstopped device

The model tester of the `admin` area saw it once. In a repetition, 10 devices obtained a permission and went offline. The restored cluster, whose
share is 0, reported 0 as `unstopped_count`, `rolled_back_count` and `fleetgrad_unstopped_agents`.

**Cause.** Reports are not in a backup, and a device without one counted as never having fetched.

**Fix.** For one lease after a restore, a device without a report counts as permitted and as lacking the rollback. The same run now gives 10, and
6 after four devices have fetched. Reports in the backup would not suffice, since they miss every later fetch. The backup's rollout cannot narrow
the count either, because a receipt may be missing. Nor can the time of enrolment, because a device whose receipt was lost is enrolled again.

**Test.** tests/cluster/test_restored_counts.py, and
tests/server/test_monitoring_counts.py::test_device_is_unstopped_after_a_restore_until_it_fetches

**Cost.** For 96 hours, both counts and the dashboard's notices include silent devices that cannot act, such as uninstalled or long-revoked ones.
For the time after that, see [admin-11](admin-11-restore-hides-firmware-without-lease.md).
