# admin-13: The disk alerts omitted storage-only replicas

Found by reading, as a limit of the fix of admin-7. Such a replica's full disk showed only when it stopped voting.

**Cause.** Each admin process exported only its own disk's metrics, and a storage-only replica has no admin process.

**Fix.** A supervisor's report has the disk's free space. Serving replicas export that and the sync time for each storage-only peer, and
FleetgradDiskSlow and FleetgradDiskFilling use them.

**Test.** A case in deploy/alerts/tests.yml, and tests/cluster/test_supervision.py::test_serving_replica_exports_the_state_of_a_storage_only_replica.

**Cost.** Two series for each storage-only replica, and one `statvfs` call every 2 s.
