# sync-2: a follower that received a large entry over a narrow link was restarted

**Found by** a model tester of the fix of [quorum-5](quorum-5-hung-disk-keeps-its-role.md), which caused it. No release has it.

**How it showed.** A follower with links of 30 KB/s received an enrolment of about 1 MB. Its etcd was restarted three times, and it did not serve after 150 s.

**Cause.** Its last entry stays unchanged while the large one arrives, as on a hung disk. Each restart discarded the partial transfer.

**Fix.** The longer timeout of [quorum-6](quorum-6-backlog-counts-as-a-defect.md) also applies to a member whose log is behind and unchanged. In one trial of the tester's script, it served after 42 s without a restart.

**Test.** `test_follower_is_not_restarted_while_a_large_entry_arrives` in `tests/cluster/test_slow_backlog.py`. It uses a mock member. A live version with tc passed without the fix too, so it was dropped.

**Cost.** An etcd with a hung disk that still receives 10 KB/s from its peers is restarted after up to 5 minutes instead of 15 s. It loses its role after 5 s, as before. Below 10 KB/s, a transfer still counts as a stall.
