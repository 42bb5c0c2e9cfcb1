# leads-2 (0.8.0): In a repository outage, a replica with a new disk stops every device

Found by a model tester. After all replicas restarted, it answered 200 of 200 requests with a stop.

**Cause.** Restarted archivers told their peers of no contact, and a replica without one took that for 24 hours of isolation.

**Fix.** An archiver reports its saved contact, and those that it has learned. A gateway without a recent contact refuses with `CATCHING_UP` unless a majority has answered in the last 30 s.

**Cost.** Such a replica is not ready until its archiver has asked, which it does every 0.5 s.

**Test.** `test_replica_with_a_new_disk_stops_devices_only_if_a_majority_has_no_contact` and `test_restarted_archiver_reports_its_saved_contact` in tests/server/test_repository_peers.py.
