# serving-5: an abandoned non-voter was listed as a voter

**Found by** a model tester of the fixes in the core. The fix of [core-6](core-6-exchanged-addresses.md) caused it, so no release has it.

**How it showed.** In the case of serving-2, the membership of three replicas kept a fourth member, which was listed as a voter.

**Cause.** The reinstated member took its URL back by giving the abandoned non-voter a placeholder URL. etcd's `member update` also clears `isLearner`.
The member then had neither a name nor a replica's URL, so nothing removed it.

**Fix.** That of serving-2, which the tested commit lacked: the non-voter is removed instead. Every other call of `set_peer_url` passes a voter,
and a voter never becomes a non-voter, so a delayed request cannot have this effect either.

**Test.** `tests/cluster/test_membership.py`, `test_abandoned_rejoin_leaves_no_additional_member`, on real etcd. The in-memory membership of the other tests
now refuses an update of a non-voter. Both fail with the earlier `membership.py`.

**Cost.** None.
