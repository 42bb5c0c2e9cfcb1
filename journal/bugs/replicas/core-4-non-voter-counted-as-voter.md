# core-4: an unfinished rejoin blocked the start of suspect disks

**Found by** the model tester of the core.

**How it showed.** After `chown -R` on each replica in turn, one disk waited for a quorum for ever.

**Cause.** The reinstatement counted the disk of a non-voter as a trusted voter.

**Fix.** While a peer is suspect and nobody has a quorum, each supervisor looks its member up on its own peer port. One that has been no voter for 10 s reports that,
and its disk counts as empty.

**Test.** `tests/cluster/test_membership.py`, `test_disk_of_an_unfinished_rejoin_does_not_keep_suspect_disks_from_starting`. The tester's script passes.

**Rejected or failed.** The first version looked only at members without a leader. The test passed, but the script did not, since a running non-voter still reports its last leader.

**Cost.** This recovery takes 10 s longer than that of three suspect disks.
