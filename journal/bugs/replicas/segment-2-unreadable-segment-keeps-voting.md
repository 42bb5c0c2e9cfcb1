# segment-2: A member whose segment was replaced by an unreadable copy kept voting

Found by a model developer while fixing [segment-1](segment-1-failed-listing-stops-a-member.md). It is [listing-1](listing-1-unreadable-copy-keeps-voting.md) with a file instead of the directory.
With one replica down, a stop was acknowledged 4 s after the replacement. After a crash of the other two, the copy voted, and the cluster was not ready 35 s after all had started (one run).

**Cause.** The reader saw the new inode, but the error of `open` ended every poll before the supervisor acted on it.

**Fix.** Every error of the reader leads to the comparison of inodes described in segment-1. The stop is now refused for lack of a quorum (one run).

**Test.** `test_member_stops_if_the_replacement_of_its_segment_cannot_be_read` in tests/cluster/test_replaced_wal.py fails without the fix.
