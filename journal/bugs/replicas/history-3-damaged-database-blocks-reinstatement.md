# history-3: a damaged etcd database kept a copied disk from being reinstated

**Found by** a model tester of the cluster. Release 0.6.0 has the same fault.

**How it showed.** One of three replicas, or all three, had `chown -R`, and one etcd exited at each start because of a damaged database. No replica served until that directory was deleted.

**Cause.** The reinstatement counted the damaged member as a voter. It got a defect only if the others had a quorum.

**Fix.** A member that exits repeatedly, although etcd works with an empty directory, saves the defect `START_DEFECT` and stays stopped. It does so only if all replicas answer,
none has a quorum, a peer's disk is suspect, no other member fails, and the remaining disks are a majority whose highest log has its required entries.
The reinstatement then omits it. If those disks cease to suffice, it is an ordinary suspect again.

The required entries end with the last append, change of membership, removal decision, snapshot or first entry of a term.
The others are confirmed reads, the learner's heartbeats and maintenance. A leader that stops last has such entries that nobody else has.

In five trials of the tester's two scripts, the intact replicas served after 4.9 to 6.1 s, and the third 0.6 to 1.3 s later.

**Rejected,** by reading:

| Option | Why not |
|---|---|
| Compare only with the damaged member's commit index | etcd writes it with the next entry, so an old copy and a lagging disk could drop an acknowledged append |
| Report the failure, and keep restarting | If the member recovers, it and a reinstated old disk can elect a leader without the highest log |
| Let several members exclude themselves at once | The supervisors could disagree on the order, and start more than a majority. A shared cause, such as a downgrade, would also discredit intact disks |

**Test.** `tests/cluster/test_damaged_database.py`. Both cases of `test_copied_disk_is_reinstated_in_place_of_a_damaged_database` fail without the fix.
Another test shows that an old disk stays stopped if only the damaged member has a commit.

**Cost.** The supervisor parses each Raft entry instead of only the last of each poll (not measured). The report has one more optional field, and the marker's format is unchanged.

**Regression.** See [defect-1](defect-1-excluded-member-never-retries.md). Since then, no member is excluded while a suspect disk runs a release before 0.7.0.
`tests/known_issues/test_damaged_databases.py` shows that wait, with a supervisor that reports and decides like release 0.6.0.

**Still open.** In two cases the cluster waits for the operator. `detail` now names a damaged database as a cause, and `docs/recovery.md` gives the remedies.

- Only the damaged member has the last append. No safe fix exists: the disks are the same whether that append never left the leader, or was acknowledged by a disk that was then replaced with an older copy.
- Two of five databases are damaged, and both members already fail when a third, suspect disk returns. `tests/known_issues/test_damaged_databases.py` shows it.
  When all five started together, the cluster recovered in seven of seven trials.

**0.8.0** fixes the second case by the [rule of complete disks](../../decisions/complete-disks.md), and its test is now in `tests/cluster/test_damaged_database.py`.
