# core-6: exchanged addresses left a single voter

**Found by** the model tester of the core.

**How it showed.** Two replicas that took each other's address removed each other's member.

**Cause.** A member with this replica's URL counted as its old identity, whatever its name.

**Fix.** The name decides, unless it is empty or duplicated. A replica that needs a peer's former URL gives that member a placeholder, takes the URL, and then sets
the peer's new one. No member is removed.

**Test.** `tests/cluster/test_membership.py`, `test_replicas_that_exchange_addresses_keep_their_members` and `test_rejoin_at_an_address_that_a_peer_has_left_keeps_that_peer`.
One attempt of the tester's script kept three voters.

**Rejected or failed.** At first each peer set its own new URL. The test then failed in one of two runs, with one replica left without a quorum: by the code, it had the leader's
old URL, and the leader had its placeholder.

**Cost.** Up to two more changes of membership in such a move.
