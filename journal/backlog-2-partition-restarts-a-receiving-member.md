# backlog-2: after a partition, etcd is restarted although it receives its backlog (open)

**Found by** a model tester of the fix of [quorum-6](quorum-6-backlog-counts-as-a-defect.md). The code before that fix has it too. Release 0.6.0 was not run.

**How it showed.** A replica missed an enrolment of 30,000 devices during a partition, and returned behind a link of 100 KB/s. In both trials, its supervisor logged "its connections have not recovered from a partition"
and stopped etcd 4 to 11 s later, although the manual promised 5 minutes. The replica did not serve within 156 and 366 s, which is the open part of quorum-6. The others kept serving.
At 5 MB/s, it served after 8 s without a restart. The received rate was not measured.

**Cause.** `_needs_new_connections` ignores `TransferMeter`. A member behind a backlog cannot commit a write, so `ConnectionWatchdog` takes it for one whose connections have not recovered.

**Fix to try.** None has been attempted. Measure the transfer once per step, and defer this restart too while etcd receives its backlog. Each stream recovers at its own time, so one busy stream must not hide a silent one
for long: defer only while the log is behind, and at most for the 5 minutes. `TransferMeter` needs 150 KB, which can take longer than this timeout, so the decision needs a shorter measurement.
Then repeat the trials of [recorded-13](recorded-13-moving-partition.md), which depend on a fast reconnection.

**Test.** `test_member_is_restarted_only_if_its_backlog_does_not_arrive` in `tests/known_issues/test_supervisor_decisions.py` is a strict expected failure with a mock etcd.
