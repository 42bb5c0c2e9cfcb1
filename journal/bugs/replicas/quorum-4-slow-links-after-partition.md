# quorum-4: after a partition, slow links made the watchdog kill every etcd

**Found by** a model tester of the membership fixes.

**How it showed.** One follower was cut off for 8 s, and about 7 s later all links got 0.3 s of delay each way. All three etcds were killed, and each replica refused
199 of 199 fetches, in 2 of 2 trials. Without the partition, 557 of 597 were served.

**Cause.** For 120 s after a partition, the connection watchdog took a write that needed over two election timeouts for a blocked one. No election succeeds at that round trip.

**Fix.** Before it kills a member that has a leader, the supervisor tries one write with a timeout of 3 s. A member without a leader is restarted as soon as before.
The watchdog acts only while the peers' reports arrive within 1 s, and a write takes two round trips, so the suggested 5 s were not used.

**Test.** `tests/cluster/test_connection_watchdog.py`, `test_member_is_restarted_after_a_partition_only_if_it_cannot_commit`. The tester's script restarted no etcd. It
served 502 and 560 of 597 fetches after the partition, and 542 without it. For [recorded-13](recorded-13-moving-partition.md), its test passes, and two
`network/move_partition` faults under load passed without a violation. The watchdog restarted one member in them.

**Cost.** A member that hears its leader but cannot commit is restarted 3 s later, and its report is not updated in that time.
