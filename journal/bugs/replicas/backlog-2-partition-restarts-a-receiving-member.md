# backlog-2: after a partition, etcd is restarted although it receives its backlog

**Found by** a model tester of the fix of [quorum-6](quorum-6-backlog-counts-as-a-defect.md). The code before that fix has it too. Release 0.6.0 was not run.

**How it showed.** A replica missed an enrolment of 30,000 devices during a partition, and returned behind a link of 100 KB/s. In both trials, its supervisor logged "its connections have not recovered from a partition"
and stopped etcd 4 to 11 s later, although the manual promised 5 minutes. The replica did not serve within 156 and 366 s, which is the open part of quorum-6. The others kept serving.
At 5 MB/s, it served after 8 s without a restart. The received rate was not measured.

**Cause.** `_needs_new_connections` ignores `TransferMeter`. A member behind a backlog cannot commit a write, so `ConnectionWatchdog` takes it for one whose connections have not recovered.

**Fix.** A member does not count as stalled while its log is behind and its peer connections receive 10 KB/s, measured over 3 s. That is checked again after the last write of the decision, during which the transfer may begin.
The other watchdog still restarts etcd after 5 minutes without progress.

Storage-only replicas, a partition of 20 s, 3 MB and 100 KB/s: before, etcd was restarted in both trials, and the replica served after 350 s and not within 400 s.
With this fix and that of [backlog-3](backlog-3-slow-rejoin-over-a-narrow-link.md), it was not restarted, and served after 99, 114, 122 and 202 s. This fix was not timed alone.

**Failed attempt.** The first version compared the log only with the leader's current report. In one trial, etcd was restarted after 135 s, probably because the busy link had delayed that report. The recorded commit indexes now count too.

**Cost.** A member with a silent stream is restarted up to 6 s after the transfer on another one ends.

**Test.** `test_member_is_restarted_only_if_its_backlog_does_not_arrive` and `test_receiving_member_is_not_restarted_while_it_misses_the_reports_of_the_leader` in `tests/cluster/test_supervisor_decisions.py`, with a mock etcd.
