# serving-6: a delayed eviction removed a promoted voter

**Found by** a model tester of the fixes in the core.

**How it showed.** With five replicas, a request to evict a stalled non-voter met a partition. The non-voter was promoted, and the sender removed its own old voter
and was killed. Its kernel then retransmitted the request. Three voters remained, and two replicas acknowledged versions that no other archive had.

**Cause.** etcd's removal is unconditional, a promotion keeps the member's ID, and a closed socket retransmits for about a minute. Nothing checked the number of
voters before serving. The fix of [serving-1](serving-1-delayed-removal.md) covers only the removal of a retired voter.

**First fix.** The supervisor's sockets have a `TCP_USER_TIMEOUT` of 2 s, the timeout of its requests, so the kernel discards a request that a partition holds up.
Independently, the supervisor closes the etcd gate while etcd's quorum is less than a majority of the replicas. Rejoins go on meanwhile, and reopen it.

**Test.** `tests/cluster/test_membership.py`, `test_supervisor_retransmits_no_request_to_etcd_after_its_timeout` and
`test_three_voters_of_five_replicas_commit_nothing_until_a_rejoin`. The tester's script passed once with each half of the fix alone.

**Cost.** One more local request to etcd in each of the supervisor's checks. Five replicas with three voters refuse requests until a fourth has rejoined.

## The fix of the cause

After the first fix, a pause of the sender between its listing and its request, or of the receiving etcd, could still remove the voter. Two replicas could then
commit until their supervisors' next check.

**Fix.** `member_removal.py` makes a removal conditional on the listing that justified it. The remover writes a random token, lists the members again, and
exchanges the token for a decision in one transaction. One key holds the last decision, and every supervisor completes it before it changes the membership. So at
most one removal is outstanding, each was decided on the current voters, and any other late request names a member that no longer exists. A new or reinstated voter
deletes the token and checks the decision before it serves. Either that cancels its eviction, or it completes the eviction itself and rejoins. Nothing waits for a
particular process, so no rejoin can be blocked for good.

**Rejected designs.**

| Design | Why not |
|---|---|
| One decision per member, to promote or to evict | etcd refuses to promote a dead non-voter, so nobody could complete that decision, and it would block every rejoin |
| Serialize only the removals | The quorum is right, but a paused eviction still removes a replica that has been serving for any time |
| A voter stores a confirmation | etcd over its quota refuses it, so no restarted replica would be verified, and no archiver could free space. A deletion is accepted |

The log is initialized only in a database that was never written, so a rejoin in a new cluster now waits for that.

**The other membership requests.** A late promotion finds its member promoted, removed, or still the only non-voter. A late addition is refused, or leaves a
non-voter that the next rejoin evicts. A late change of a peer URL cannot be made conditional in this way, since repeating it has an effect. It changes no vote, but
can give a running member a wrong URL until its replica restarts. That needs a replica to be reinstated or moved during the pause, and was not reproduced.

**Release 0.6.0** makes no decisions. Its removal of its own old voter is still covered by [serving-1](serving-1-delayed-removal.md). Its paused eviction was
covered only by the check of the voter count, which [0.8.0 removed](../../decisions/membership.md#tests) with the support for such peers.

**Test.** `tests/cluster/test_member_removal.py`. Without the fix, the former expected failure left three voters, generated schedules of pauses, kills and late
requests removed a confirmed voter at seed 28, and five real replicas lost the member of a replica that was ready.
With the fix, five real replicas went through 14 pairs of overlapping rejoins under writes, with 140 random pauses of supervisors and of etcd. All 13,700 listings had
four or five voters, and every entry survived. Seven more pairs with two replicas of 0.6.0 also never had fewer than four, and briefly six, as that release does.

**Cost.** A removal takes two more writes and four reads, and a start of etcd one more write and three reads. A rejoin cannot finish while etcd is over its quota.
The archivers free that space without the new voter, since an archiver copies from its peers.
