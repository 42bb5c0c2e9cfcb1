# leads-7 (0.8.0): `versions verify` calls the rehearsal of a pruned cluster invalid

Found by a model tester. It exited with 1 and `belongs to a cluster with another server key`.

**Cause.** It started at the first entry, and a rehearsal has no key for production's repository. Giving it one would let it write there.

**Fix.** In a rehearsal it checks the hash chain and the weights from the first retained entry, and reports that `first_index`. A fork whose pruned rounds are lost still fails, because they are lost.

**Cost.** That check does not replay the state machine.

**Test.** `test_rehearsal_verifies_the_rounds_that_it_has` in tests/deployment/restore/test_from_snapshot.py.
