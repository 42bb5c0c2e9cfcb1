# defect-3: replacing the write-ahead log of every running replica stops the cluster

**Found by** a model tester. It is open.

**How it showed.** The current segment was copied and renamed over the original on all three running replicas. In two of three runs, the cluster asked for a restore.
In the other, two replicas served, and the third rejoined every 3 s with `etcd's database is damaged`. With two replaced logs, the cluster recovers.

**Cause.** Since the fix of followup-3, all supervisors stop etcd at once, which discards the unlinked files that hold the only complete logs.
The cause of the repeated rejoin is not verified. The reinstated databases may be ahead of their logs.

**No fix was attempted.** Before followup-3's fix the cluster kept serving, but lost its quorum at the first restart (one run), so undoing it only delays the outage.
A member that keeps running acknowledges entries that a crash would delete. A fix would have to copy the unlinked segment back before etcd's descriptor closes.

**Test.** `tests/known_issues/test_replaced_wals.py` is an expected failure. It shows the request for a restore.
