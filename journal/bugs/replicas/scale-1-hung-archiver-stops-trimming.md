# scale-1: one hung archiver stopped all trimming, and then all writes

**Found by.** The model tester of the `scale` area.

**How it showed.** With the archiver beside the etcd leader stopped, every etcd database grew to its quota.

**Cause.** Only that archiver trimmed and compacted, and nothing restarted it.

**Fix.** The other archivers do both every 8 s, and a hung archiver is [restarted](../learning/learning-3-native-hang-stops-learners.md).

**Test.** `tests/cluster/test_stalls.py::test_log_is_trimmed_without_the_archiver_of_the_etcd_leader`. It fails on 0.6.0. The
script with a quota of 24 MB now passes; the one with 2 GiB was not repeated.

**Cost.** Up to two more Raft proposals per follower every 8 s.
