# quorum-1: a slow leader stayed if `election_timeout_ms` was 1000 or more

**Found by** a model tester of the fix of load-3.

**How it showed.** With 0.4 to 0.45 s of delay each way on the leader's links, both intact replicas refused every fetch for the whole fault, in 3 of 3 trials.

**Cause.** A leader counted as slow only above the election timeout, but a gateway's confirmation has a fixed 1.5 s for two round trips.

**Fix.** A leader is slow from 0.65 s at the latest. The others count as fast only below 0.5 s, so that the next leader is not demoted too.

**Test.** `tests/cluster/test_slow_leader.py`, `test_long_election_timeout_keeps_no_leader_that_is_too_slow_for_the_gateways`. In two trials of the tester's script at
1000 ms, both intact replicas served 199 of the last 199 fetches, after one pause and a gap of 7.6 to 10.6 s. Longer timeouts were not run on a cluster.

**Cost.** The pause lasts three election timeouts, so the gap grows with the setting.
