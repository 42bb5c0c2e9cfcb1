# operator-11: a move stopped the cluster

**Found by** the model tester of the operator's tools.

**How it showed.** With the old machine still running, nothing was served for 17 to 18 s during the restarts of the other replicas.

**Cause.** The new machine retired the old member while the quorum depended on it.

**Fix.** A rejoin needs a majority of other replicas that answer and have a quorum. The manual's first step now stops the old machine.

**Test.** `tests/cluster/test_membership.py`, `test_new_machine_does_not_retire_the_old_one_while_the_quorum_needs_it`. In the tester's script, the longest gap is 0.8 s.

**Cost.** A replica that reaches only one of its two peers does not rejoin until it reaches both.
