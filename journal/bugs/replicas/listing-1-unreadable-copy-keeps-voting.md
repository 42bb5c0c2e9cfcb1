# listing-1: A member whose WAL was replaced by an unreadable copy kept voting

Found by a model tester, as a regression of an attempt at [segment-1](segment-1-failed-listing-stops-a-member.md). After a power cut, etcd's log lacked an acknowledged stop.

**Cause.** EACCES or ENOTDIR ended every poll while etcd acknowledged writes.

**Fix.** That attempt is undone. The later fix of segment-1 stops etcd whenever `stat` fails.

**Test.** `test_segment_is_not_verified_while_its_directory_is_a_file` in tests/cluster/test_etcd_wal.py
