# sync-1: a second crash of etcd just after a peer's disk hung stopped the cluster

**Found by** a model tester of the fix of [quorum-5](quorum-5-hung-disk-keeps-its-role.md). Release 0.6.0 has the same fault.

**How it showed.** One of three replicas had a hung disk. Within 5 s, another's etcd crashed for the second time in 300 s. No replica served until the hang ended.

**Cause.** The hung replica still reported its role, so the crashed member seemed replaceable. Its supervisor saved a defect, which forbids a restart, and waited for a quorum of the others.

**Fix.** With its own member stopped, the supervisor saves that defect only after a write through a peer has committed. Otherwise it restarts etcd. In one trial of the tester's script, service resumed about 4 s after the crash.

**Test.** `test_etcd_that_crashes_again_just_after_the_disk_of_a_peer_hangs_is_restarted` in `tests/cluster/test_hung_disk.py`.
After the fix of backlog-1, a model tester found that it passed without the confirming write. Its two crashes no longer counted as a repeated failure, and the member now resumes anyway once the hung peer loses its role.
It now crashes etcd five times, and checks that the failure counted as repeated and that no rejoin was attempted. Without the write, it failed in three of four runs.
`test_member_that_fails_repeatedly_resumes_in_the_step_whose_confirming_write_fails` in `tests/cluster/test_supervisor_decisions.py` has a mock clock, and fails deterministically.

**Cost.** One write, of at most 3 s, before such a rejoin. A disk that hangs after that write still blocks the rejoin. A damaged database needs no such write, because a restart cannot repair it.
