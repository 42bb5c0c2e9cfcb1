# restart-1: a restarted majority could wait for ever for a commit index that it had

**Found by** the model developer of the fix of [core-6](core-6-exchanged-addresses.md), whose new test failed in 2 of 10 runs.

**How it showed.** After a restart of all replicas, two had a quorum and the third was cut off. Both stayed at "replicating the log up to
commit_index=36". After they were stopped, their logs showed commit_index=39.

**Cause.** The supervisor reads the commit index from etcd's write-ahead log, which gets it only with the next entry. No replica writes before it has caught up.

**Fix.** A voter whose log already reaches the recorded index commits an empty write. One with a shorter log does not, since that could hide lost entries.

**Test.** `tests/cluster/test_commit_index.py`.

**Cost.** A few empty Raft entries at a restart.
