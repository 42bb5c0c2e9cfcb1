# load-2: at 80 ms between replicas, a leader without gateways was never preempted

**Found by** a model tester of the cluster under load.

**How it showed.** A leader that could not reach its peers' gateways still led after 60 s in 3 of 3 trials, and 1 to 3 of 16 rounds committed a version. At 0 and
40 ms it gave way after 12 to 13 s.

**Cause.** The preemption of [record-2](record-2-leader-without-gateways.md) was a compare-and-swap on the heartbeat that the standby had read. A live leader
replaces that every 0.15 s, which is less than the two round trips that the standby needs.

**Fix.** A preemption writes unconditionally. The old leader's next renewal is still a compare-and-swap, so it fails. The takeover from a silent leader is unchanged.

**Test.** `tests/server/test_preemption.py`. In the tester's script at 80 ms, the leader gave way after 12 and 13 s.

**Cost.** Two standbys can preempt one after the other, which can waste a learning step.
