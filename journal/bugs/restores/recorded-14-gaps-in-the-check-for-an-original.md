# recorded-14: the check for a running original had gaps

**Found by** the project's earlier work.

**How it showed.** By reading: a backup of 0.4.0 names no replica, and after two rotations the backup's authority verifies none.

**Cause.** The only evidence was `source.json`.

**Fix.** That of [operator-8](operator-8-survivor-restore-while-running.md). Any certificate counts, except at an old loopback port, which an unrelated local cluster may have
taken. The item's undetectable disk rollbacks are outside the fault model, and remain.

**Test.** `tests/cluster/test_running_original.py`, cases `hosts` and `rotated_source`.

**Cost.** An unrelated TLS server at one of these addresses needs `--allow-running-original`.

**Review for 0.9.0: the remainder is outside the fault model.** The brief's replicas crash or lose their disks. One that resumes from an earlier memory snapshot instead retracts its acknowledgements and keeps voting,
which no protocol with a majority of three tolerates: with the entry's other holder cut off, it forms a quorum that lacks the entry. Its memory and disk equal those of a replica that was only paused, and a clock's jump follows both.
A hypervisor's generation ID tells the two apart, but etcd votes as soon as it runs, so the supervisor's poll could come too late. Whether a check outside etcd could act in time is unproven either way, as a model tester noted. No fix was attempted.
