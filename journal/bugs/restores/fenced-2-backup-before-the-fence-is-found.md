# fenced-2: A replaced cluster extends a backup before it finds the fence

Open. Found by reading the fix of [fenced-1](fenced-1-fenced-cluster-extends-backup.md). The window is 5 s with a reachable repository, and otherwise lasts for the outage.

**Cause.** Only the repository shows a takeover, and a backup also copies entries that are not confirmed.

**Option, not tried.** Copying only confirmed entries would stop every backup during an outage of the repository, when the backup is the only copy outside the replicas.

**Test.** tests/deployment/restore/test_from_backup.py::test_replaced_cluster_extends_no_backup_before_it_finds_the_fence, expected to fail.
