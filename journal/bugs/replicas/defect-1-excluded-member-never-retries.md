# defect-1: an excluded member stays stopped after its fault is repaired

**Found by** a model tester. It is a regression of the fix of history-3, and is partly open. No entry was lost.

**How it showed.** All three replicas started. C's database was unwritable for 15 s, so C saved `START_DEFECT`. A was a suspect disk that ran 0.6.0,
had a full volume, or had a damaged database. No quorum formed after C's repair. Before the fix of history-3, the first two cases served 2.8 and 3.4 s after it.

**Cause.** The exclusion assumes that the suspect disk starts in its place. Release 0.6.0 waits for the excluded disk instead, and a faulty disk cannot start.

**Fix, for mixed releases.** No member is excluded while a suspect reports no `last_required_entry`, as releases before 0.7.0 do.
This only refuses an exclusion, so it cannot lose an entry. The tester's script served 1.3 s after the repair (one run).

**Test.** The case `the suspect runs release 0.6.0` in `tests/cluster/test_damaged_database.py` fails without the fix.

**Cost.** history-3 remains until the suspect replica is upgraded.

**Still open.** If A is full or damaged too, the cluster waits until the operator repairs A, whose `detail` names the fault.
All three served 3.2 s after A's volume grew, and 4.5 s after its damaged `data/etcd` was renamed (one run each), with the acknowledged stop.
`test_repaired_member_starts_if_the_reinstated_database_is_damaged` in `tests/known_issues/test_damaged_databases.py` shows it.

**Rejected,** by reading:

| Option | Why not |
|---|---|
| Let C retry if its log has the required entries of all others | A may already be reinstated and can start at any time, so more than a majority could run. We have no proof that this is safe if A is old. It also does not help if C lags |
| Undo the exclusion | history-3 was worse. It is the same outage after one damaged database and a `chown -R`. This bug needs a failing member, a suspect disk and a further fault on that disk |

**Fixed in 0.8.0** by the [rule of complete disks](../../decisions/complete-disks.md). The test is now in `tests/cluster/test_damaged_database.py`.
