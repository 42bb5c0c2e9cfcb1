# storage-7: one stalled rejoin blocked all others

**Found by** the model tester of storage and recovery.

**How it showed.** A replica's disk filled during its rejoin, and another with an empty disk waited for it without end.

**Cause.** etcd admits one non-voter, which was kept as long as its supervisor answered.

**Fix.** A waiting replica removes a non-voter whose etcd has been stopped, or whose archive has had a gap, for 10 s.

**Test.** `tests/cluster/test_membership.py`, `test_only_a_stalled_rejoin_loses_its_turn`. The tester's script passes.

**Cost.** The stalled replica begins its rejoin again.
