# storage-7 (0.8.0): A replica with an old archive asks only removed peers (also record-2)

Found by two model testers. After both of its peers were replaced, a replica with an old disk stayed at `repairing the archive`, although its file was current.

**Cause.** The archive's record replaced the file's list of replicas, and the archiver never saw the supervisor's record.

**Fix.** `ReplicaConfig.apply_membership`, from which every process takes its peers, takes the latest of several records and keeps the file's replicas that this record lacks.
They count as joining, so they change no majority. For a repair, the archiver adds its supervisor's record (`archiver/sources.py`).

Reading that code showed a related fault. A restore began the record's version anew, and supervisors keep the highest one. An archive that replayed the log could thus spread the original cluster's record.
A restore now continues the version. A log with a restore by 0.8.0 or earlier still has such a reset.

**Cost.** One local request in each attempt to repair.

**Tests.** `test_peers_include_those_of_the_latest_source_and_none_that_a_record_removed` in tests/coordinator/test_membership_record.py,
`test_archive_is_repaired_from_peers_that_only_the_supervisor_knows` in tests/server/test_archiver_repair.py, and the restore in `test_lost_replica_of_three_is_removed_before_its_replacement_is_added`.
