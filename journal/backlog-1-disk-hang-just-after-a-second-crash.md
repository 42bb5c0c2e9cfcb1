# backlog-1: a disk that hangs just after another etcd's second crash stops the cluster (open)

**Found by** a model tester of the fix of [sync-1](sync-1-crash-just-after-a-disk-hang.md). The code before that fix has it too. Release 0.6.0 was not run.

**How it showed.** One of three replicas had its second crash of etcd in 300 s, and another's disk hung 1, 1.5 or 2 s later. In all three trials, no replica served during the hang of 30 s, against the promise that one replica may fail
and that a dead process is restarted. Service resumed 2 to 6 s after the hang, and no loss was seen. With only one crash, or with a hang after 5 s, service continued (one trial each).

**Cause.** `_find_runtime_defect` saves a defect after one confirmed write, although the directory is intact. The defect forbids a restart, and the rejoin needs a quorum of the others, which the hang removes.
At 1 s, the member waited for that quorum, and nothing reconsiders the defect. At 1.5 and 2 s, the rejoin had started and had discarded the directory.

**Fix to try.** None has been attempted. Treat repeated crashes as a reason to prefer a rejoin, not as a defect: resume if the old identity is still a member, no removal is decided, and no write commits through the peers.
The other checks of the disk must still pass. That covers only the first case. For the second, keep the old directory and identity until the new non-voter has caught up, or rejoin only if etcd also fails
to become a verified voter between its crashes.

**Test.** `test_crashed_member_restarts_while_the_disk_of_a_peer_hangs` in `tests/known_issues/test_supervisor_decisions.py` is a strict expected failure with a mock etcd. It shows the first case. The hang during a started rejoin has no test.
