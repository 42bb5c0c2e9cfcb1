# record-1: a hang that cost the quorum never ended

**Found by** the model tester of recorded client histories.

**How it showed.** Every request was refused after two etcd processes were paused, or one while a replica was down.

**Cause.** That of [storage-2](storage-2-hung-etcd.md).

**Fix.** The same.

**Test.** `tests/cluster/test_hung_etcd.py`, cases `one_down` and `two_hung`. The tester's script passes.

**Cost.** None beyond that fix's.
