# backlog-1: a disk that hangs just after another etcd's second crash stops the cluster

**Found by** a model tester of the fix of [sync-1](sync-1-crash-just-after-a-disk-hang.md). The code before that fix has it too. Release 0.6.0 was not run.

**How it showed.** One of three replicas had its second crash of etcd in 300 s, and another's disk hung 1, 1.5 or 2 s later. In all three trials, no replica served during the hang of 30 s, against the promise that one replica may fail
and that a dead process is restarted. Service resumed 2 to 6 s after the hang, and no loss was seen. With only one crash, or with a hang after 5 s, service continued (one trial each).

**Cause.** `_find_runtime_defect` saves a defect after one confirmed write, although the directory is intact. The defect forbids a restart, and the rejoin needs a quorum of the others, which the hang removes.
At 1 s, the member waited for that quorum, and nothing reconsiders the defect. At 1.5 and 2 s, the rejoin had started and had discarded the directory.

**Fix.** Two crashes lead to a rejoin only if the member's database was not verified between them. Otherwise it takes five in 300 s, because damage can also crash a verified member.
Repeated failures are no longer saved or reported as a defect. `_decide_start` prefers a rejoin only while the others can replace the member, and resumes it otherwise. Every other check of the disk still applies.

Three storage-only replicas, with a hang of up to 30 s, and the time to five commits:

| The disk hangs | Before | After |
|---|---|---|
| 1.5 or 2 s after the second crash | No commit (two trials) | 0.1 to 0.3 s (four trials, and two at 1 s) |
| Between the confirming write and the rejoin | No commit (two trials) | 4.3 s (one trial, after the fifth crash) |

**Rejected.** A first version saved the defect and withdrew it once the quorum was lost. By reading, a peer could meanwhile reinstate an old disk because of that defect. More than a majority would then run,
and could elect a leader without the highest log. Keeping the old directory until the new identity has caught up was not tried: progress is recorded by replica, not by identity, so that directory would count as old.

**Cost and limit.** A database that crashes etcd only after its verification is replaced after five crashes instead of two. A rejoin that has discarded the directory still needs the others' quorum, like any replica with an empty disk
([reset-2](reset-2-disk-hang-during-a-rejoin.md)). Crashes at intervals of 75 to 300 s no longer led to a rejoin ([reset-3](reset-3-periodic-crashes-cause-no-rejoin.md)).

**Test.** `test_crashed_member_restarts_while_the_disk_of_a_peer_hangs` in `tests/cluster/test_supervisor_decisions.py`, and `test_member_that_recovers_between_two_crashes_keeps_its_vote` in `tests/cluster/test_hung_disk.py`.
Both fail without the fix. The latter file also tests the rejoin after five crashes, and a restart after an interrupted rejoin.
