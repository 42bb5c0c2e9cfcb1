# admin-11 (0.8.0): after a restore that lacked a longer lease, devices left the counts early

The journal of the ramps had recorded it, and a model that listed the known bugs found it there.

**Cause.** A restore assumed the longest `lease_hours` in its own log.

**Fix.** A restore that may lack entries assumes 720 hours. The other part of admin-11 stays open: firmware without a lease whose first report is lost. Only a commit before the first reply would close it.
Without that commit, such a device and one that never connected leave the same log and tables. Counting both for ever would keep every unconnected device in `unstopped_count` after any crash.
The commit would put a quorum's write before each first fetch, and refuse all new devices of that firmware during an outage. Neither was built.

**Cost.** After a restore without a takeover, revoked devices count for 31 days instead of 5. Devices enrolled in that time count until they connect.

**Test.** tests/server/devices/test_leases.py::test_restore_counts_every_device_that_the_lost_cluster_can_have_known. The open part is in tests/known_issues/test_table_counts.py.
