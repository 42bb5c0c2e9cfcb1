# learning-3: a hang in native code stopped all learners for good

**Found by.** The model tester of the `learning` area.

**How it showed.** After a native call that kept the GIL, no round closed in 150 s, although the environment was repaired after 10
s. All replicas were `serving`.

**Cause.** The learner's timeouts need the GIL, and the supervisor restarted only processes that exit. A hung gateway, archiver or
admin process was never restarted either.

**Fix.** Each of them sends a heartbeat every 0.5 s through a socket, which works on a full disk. The supervisor kills one that is
silent for 30 s, or a learner for a round if that is longer, and `cluster status` names it after 5 s. A runnable process is
charged only its CPU time, a pause of the supervisor does not count, and the timeout of a start doubles when it expires. The
archiver now verifies in threads. The learner's simulator processes get SIGKILL from the kernel when it dies, since their exit
thread needed the GIL too.

**Test.** `tests/server/test_heartbeat.py`, `test_every_hung_process_is_restarted_while_another_replica_is_down` in
`tests/cluster/test_supervision.py`, and the test of [review-1](../jobs/review-1-environment-hang-blocks-stop.md). The last two fail on
0.6.0. In the tester's script, two versions followed within 27 s of the repair.

**Cost.** A process that is stopped by hand, as by a debugger, is killed after 30 s. Nothing restarts a hung supervisor.

**Attempts and alternatives.** Three experiments looked for false kills of these processes, and had none. (1) Seven runs of
`experiments/starved_cluster.py`; for etcd, see [recorded-7](../rounds/recorded-7-cpu-starvation.md). (2) An archive of 1 GB, made of 2,000
large entries, beside 8 busy loops on 4 cores: its verification took 44 s, and its copy with another verification 84 s. (3) An
environment that keeps the GIL for 24 s at the start of each preparation: 8 versions in 8 rounds of 30 s.
