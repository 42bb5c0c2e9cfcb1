# serving-6: a delayed eviction removed a promoted voter

**Found by** a model tester of the fixes in the core.

**How it showed.** With five replicas, a request to evict a stalled non-voter met a partition. The non-voter was promoted, and the sender removed its own old voter
and was killed. Its kernel then retransmitted the request. Three voters remained, and two replicas acknowledged versions that no other archive had.

**Cause.** etcd's removal is unconditional, a promotion keeps the member's ID, and a closed socket retransmits for about a minute. Nothing checked the number of
voters before serving. The fix of [serving-1](serving-1-delayed-removal.md) covers only the removal of a retired voter.

**Fix.** The supervisor's sockets have a `TCP_USER_TIMEOUT` of 2 s, the timeout of its requests, so the kernel discards a request that a partition holds up.
Independently, the supervisor closes the etcd gate while etcd's quorum is less than a majority of the replicas. Rejoins go on meanwhile, and reopen it.

**Test.** `tests/cluster/test_membership.py`, `test_supervisor_retransmits_no_request_to_etcd_after_its_timeout` and
`test_three_voters_of_five_replicas_commit_nothing_until_a_rejoin`. The tester's script passed once with each half of the fix alone.

**What stays open.** A pause of the sender between its listing and its request, or of the receiving etcd, can still remove the voter
(`tests/known_issues/test_availability.py`, `test_eviction_by_a_paused_supervisor_removes_no_voter`, on a membership in memory). Two replicas can then commit until
their supervisors' next check, normally within 0.5 s. Closing that window needs a fence between eviction and promotion in etcd's keys, which was not tried.

**Cost.** One more local request to etcd in each of the supervisor's checks. Five replicas with three voters refuse requests until a fourth has rejoined.
