# defect-3: replacing the write-ahead log of every running replica stops the cluster

**Found by** a model tester.

**How it showed.** The current segment was copied and renamed over the original on all three running replicas. In two of three runs, the cluster asked for a restore.
In the other, two replicas served, and the third rejoined every 3 s with `etcd's database is damaged`. With two replaced logs, the cluster recovers.

**Cause.** Since the fix of followup-3, all supervisors stop etcd at once, which discards the unlinked files that hold the only complete logs.
The cause of the repeated rejoin is not verified. The reinstated databases may be ahead of their logs.

**Fix.** The supervisor has the original segments open too. After it has stopped etcd and saved the defect, it appends the missing bytes to each replacement that is a prefix of its original.
The defect stays, so the member votes only after a rejoin or a reinstatement, whose rules are unchanged. It reports the defect together with the new position:
if a suspect's position rose later, two suspects could each take their own log for the highest.

With copies that were 3 s old, the tester's script was ready 8 s after the replacement, and also passed a rolling restart (one run each). Without the fix it asked for a restore.

**Rejected.** Before followup-3's fix the cluster kept serving, but lost its quorum at the first restart (one run), so undoing that fix only delays the outage.

**Limits, by reading.** A replacement is left unchanged if it is unwritable or no prefix, and a deleted segment is not recreated. If that happens on all replicas, a restore is still needed.
The supervisor briefly holds up to three times a segment's 64 MB in memory.

**Test.** `test_cluster_recovers_after_the_wal_of_every_running_member_is_replaced`, formerly an expected failure, and `test_replacement_is_completed_only_if_it_is_a_prefix` in `tests/cluster/test_replaced_wal.py`.
