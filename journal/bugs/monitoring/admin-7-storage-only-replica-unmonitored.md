# admin-7: No alert could tell a dead storage-only replica from a healthy one

Found by the model tester of the `admin` area. With such a replica among Prometheus's targets, FleetgradReplicaDown became pending while it was
healthy. Without it, no metric described it.

**Cause.** Only the admin process serves metrics, and `--storage-only` does not start it.

**Fix.** Each serving replica asks every supervisor for its state, and exports `fleetgrad_storage_ready` by replica. FleetgradStorageNotReady fires once
none has seen a replica ready for 5 minutes. The manual says not to scrape a storage-only replica. Its port stays closed, so the tester's script,
which requests that port, still exits with 1.

**Test.** tests/cluster/test_supervision.py::test_serving_replica_exports_the_state_of_a_storage_only_replica, and a case in deploy/alerts/tests.yml.

**Cost.** A scrape waits up to 0.5 s for a silent peer. A serving replica that is down raises two alerts. The disk alerts followed in
[admin-13](admin-13-storage-only-disk-alerts.md).
