# segment-1: A failed listing of the WAL's directory stopped a healthy member

Found by a model tester, as a regression of the fix of defect-2. With one of three replicas down, a brief EIO, EMFILE or EACCES left no quorum until that replica returned.

**Cause.** `Path.glob` suppresses such errors, and its empty result counted as a removed segment.

**Fix.** A segment counts as removed only if `stat` does not find it. Another error only fails that poll.

**Cost.** Renaming the directory under a running etcd still stops the member, even if it is renamed back. A poll cannot tell that from a move.

**Test.** `test_failed_listing_is_not_a_removed_segment` in tests/cluster/test_etcd_wal.py
