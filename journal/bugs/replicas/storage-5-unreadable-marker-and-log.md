# storage-5: an unreadable marker or etcd log was never repaired

**Found by** the model tester of storage and recovery.

**How it showed.** With EIO in `marker.json` or etcd's write-ahead log, the supervisor exited at every start.

**Cause.** Only wrong content counted as damage.

**Fix.** EIO, EBADMSG and EUCLEAN make the marker missing, or end the log at that record. The existing rules then let the member rejoin through the others' quorum.

**Test.** `tests/cluster/test_unreadable_files.py`. The tester's script passes for both files.

**Cost.** A passing read error at the start can cause a rejoin.
