# segment-1: A failed listing of the WAL's directory stopped a healthy member

Found by a model tester, as a regression of the fix of defect-2. With one of three replicas down, a brief EIO, EMFILE or EACCES left no quorum until that replica returned.

**Cause.** `Path.glob` suppresses such errors, and its empty result counted as a removed segment.

**Failed attempt.** Counting a segment as removed only if `stat` does not find it caused [listing-1](listing-1-unreadable-copy-keeps-voting.md), which is worse. The bug is open.

**Fix to try.** Stop etcd while the segment cannot be examined, and save a defect only if its inode later differs.

**Test.** `test_failed_listing_is_not_a_removed_segment` in tests/cluster/test_etcd_wal.py is expected to fail.
