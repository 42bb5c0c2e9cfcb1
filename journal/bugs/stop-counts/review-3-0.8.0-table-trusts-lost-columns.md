# review-3 (0.8.0): the device table trusted a checkpoint whose columns were lost

A model reviewer deleted the table's directory of a running replica. After a restart it counted 0 unstopped devices, while its peers counted 16.

**Cause.** The columns were mapped files that changed in place. The checkpoint had only the sizes of those that existed.

**Fix.** The table is in memory. A checkpoint consists of immutable segments that are named by their SHA-256, and a manifest. Damaged permissions are rebuilt from the log.
Damaged records are dropped with the coverage that they prove, so devices are presumed until the peers' records arrive. In the script, all three replicas now count 20. [The decision](../../decisions/table-checkpoints.md) has the options.

**Cost.** The table is anonymous memory instead of page cache: 1.7 GB for 10,000,000 devices with six labels. The upgrade rebuilds its permissions once.

**Test.** tests/server/devices/test_replay.py::test_table_equals_a_replay_through_crashes_and_damage, and test_files_that_are_deleted_while_the_table_is_open_hide_no_device
