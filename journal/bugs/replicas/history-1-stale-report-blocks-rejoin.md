# history-1: a replica with a hung or failed disk kept another from rejoining

**Found by** a model tester of the cluster. Release 0.6.0 has the same fault.

**How it showed.** Of five replicas, one had a hung or failed disk, and another started with an empty one. The latter waited with "the peers reach another machine" until the fault ended.

**Cause.** The blocked supervisor kept serving its last report, with the previous `disk_id` of the other replica. One such claim forbade the rejoin.

**Fix.** A report has `is_stale` once its observations are 5 s old. Its claim is ignored if a majority of replicas are voters with current reports.
In the tester's scripts, the replica served after 4.2 s (hung disk) and 3.9 s (failed disk), one trial each.

**Rejected.** Serving no `peer_disk_ids` in a stale report. By reading, a replaced machine could then evict its replacement, or be reinstated, whenever all peers are slow.

**Test.** `test_empty_disk_rejoins_while_the_disk_of_a_peer_hangs` in `tests/cluster/test_hung_disk.py` fails without the fix. `tests/cluster/test_decisions.py` tests the majority condition.

**Cost and limit.** One optional field in the report. A hung replica of an earlier release lacks it, and still blocks the rejoin until it is stopped.
