# record-2: a leader that could not reach the gateways stayed leader

**Found by.** The model tester of the `record` area.

**How it showed.** With three of its four links cut, the leader committed 10 of 24 rounds, and the others paused as
`too_few_agents`.

**Cause.** Eligibility depended only on etcd and the archive.

**Fix.** The election's heartbeat has a priority: the number of gateway workers that answered the learner's last poll. A standby
whose priority has been higher for 8 s takes over.

**Test.** `tests/cluster/test_supervision.py::test_learner_that_reaches_more_gateways_takes_over`. It fails on 0.6.0. The tester's
script now passes. It committed 24 of 24 rounds.

**Cost.** No new requests. 0.6.0 ignores the new field, and is never preempted. If no learner reaches every gateway, the agents of
the missed ones still do not move.

**Attempts and alternatives.** Withdrawing without a majority of gateways would miss one failed link among three replicas, and
could leave no leader.
