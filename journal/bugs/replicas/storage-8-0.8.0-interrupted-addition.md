# storage-8 (0.8.0): An interrupted `cluster add` is not completed, or is done twice

Found by a model tester. On one machine, Ctrl-C stopped the new replica, and after a kill the repeated command added a fifth. With an unreachable repository, the command printed no name.

**Cause.** A repetition was recognized only while the replica was `joining`, and the launcher stopped what it had started at any exception.

**Fix.** The file `pending-addition` in the cluster directory names the replica until the command succeeds. The replica keeps running. The result is printed before the confirmation.

**Cost.** After a failed `cluster add`, the next one for that host completes it, so another replica takes one more command.

**Test.** `test_interrupted_addition_keeps_its_replica_and_is_not_done_twice` in tests/cluster/test_resizing.py.
