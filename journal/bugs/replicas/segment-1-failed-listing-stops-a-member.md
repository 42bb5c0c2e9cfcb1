# segment-1: A failed listing of the WAL's directory stopped a healthy member

Found by a model tester, as a regression of the fix of defect-2. With one of three replicas down, a brief EIO, EMFILE or EACCES left no quorum until that replica returned.

**Cause.** `Path.glob` suppresses such errors, and its empty result counted as a removed segment.

**Failed attempt.** Counting a segment as removed only if `stat` does not find it caused [listing-1](listing-1-unreadable-copy-keeps-voting.md), which is worse.

**Fix.** The reader raises listing errors, and keeps the last two segments open so that no copy can reuse their inode numbers. After any error, the supervisor compares them with `stat` of their paths:

| Result | Action |
|---|---|
| The same files | etcd keeps running |
| Another file | etcd stops, and the defect is saved and reported |
| `stat` fails | etcd stops, and the defect is saved. If the same files return, it is cleared. It is reported, and then final, once the peers have a quorum or all answer |

Under the same condition, the unlistable directory of a stopped member counts as empty.

The tester's cases with EIO, EMFILE, mode 000 and a rename now serve with one replica down (two runs each). The scripts of listing-1 and defect-2 still get no acknowledgement (two runs each).

**Rejected,** by reading:

| Option | Why not |
|---|---|
| Save a defect only if the inode later differs | A supervisor that restarts meanwhile would let a copy vote |
| Report the defect, and withdraw it later | A peer's old disk may be reinstated because of it. More than a majority would then run, and could elect a leader without the highest log |

**Cost.** While `stat` fails, the member does not vote. If its supervisor restarts in that time, it needs a rejoin although its log may be complete.
If only the listing fails for good, the replica's `detail` names the error, and it does not rejoin while etcd runs.

**Tests.** `test_failed_listing_is_not_a_removed_segment` in tests/cluster/test_etcd_wal.py and `test_member_whose_wal_is_moved_resumes_only_with_the_original` in tests/cluster/test_replaced_wal.py fail without the fix.
