# reset-3: an etcd that crashed every 75 to 300 s was never replaced

**Found by** a model tester of the fix of [backlog-1](backlog-1-disk-hang-just-after-a-second-crash.md), which caused it.

**How it showed.** With a SIGABRT every 80 s, the member kept its identity after six crashes. Before that fix, it was replaced after the second. No real damage with that period was found.

**Cause.** A member that is verified between its crashes needed five failures within one window of 300 s.

**Fix.** The count continues while each failure follows the previous one within 300 s. In one run of the tester's script, the member was replaced after the fifth crash.

**Cost.** Such a member now rejoins, which exposes it to [reset-2](reset-2-disk-hang-during-a-rejoin.md). One that crashes less often than every 300 s is still only restarted.

**Test.** `test_member_that_crashes_periodically_fails_repeatedly` in `tests/cluster/test_supervisor_decisions.py`. Its cases with five crashes fail without the fix.
