# storage-3: a disk from before a restore undid it

**Found by** the model tester of storage and recovery.

**How it showed.** A restored directory was copied over the earlier one. On all hosts, the cluster served version 8 with share 1 instead of the restored
version with share 0. On one host, it never started. On a later host, the old disk won an election and overwrote the others' log.

**Cause.** No file named its cluster. SQLite applied the old `-wal` to the new archive, and the same hosts gave etcd the same IDs.

**Fix.** The cluster's ID is the random `commit_id` of its genesis or last restore entry, so the archives of earlier releases have one too. It is in
`replica.toml` and the marker, and is etcd's cluster token. The initial archive has a name of its own, and `supervisor/data_directory.py` moves another
cluster's files aside before it installs that archive. Without one, it refuses to start. If `replica.toml` has no ID, the supervisor compares the
database file alone with the file and its `-wal`, and its disk with the peers' reports.

**Test.** `tests/cluster/test_foreign_data.py`. The tester's script passes in all three variants. A cluster of 0.6.0 was also upgraded one replica at a time, and its
0.6.0 backup restored onto the same directories: it served the restored version with share 0. A restore by 0.6.0's program was refused at the start.

**Rejected or failed.** An ID in the marker alone: the copy would still overwrite the old archive, which has the only versions after the backup. A new data directory for each
restore: the manual's path to a survivor's archive would name the old one. Neither was built.

**Cost.** `data/archive/archive.sqlite` exists only after the first start. Earlier releases refuse a new cluster's `replica.toml`. Old data takes space until it is
deleted. A replica without an ID in `replica.toml` waits up to 1 s for its peers at each start.
