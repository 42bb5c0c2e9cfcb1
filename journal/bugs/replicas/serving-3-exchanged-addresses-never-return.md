# serving-3: replicas with exchanged addresses never returned

**Found by** a model tester of the fixes in the core.

**How it showed.** Both refused requests without end, and logged that the peer URL already exists.

**Cause.** Each member still held the URL that the other needed.

**Fix.** That of [core-6](core-6-exchanged-addresses.md).

**Test.** `tests/cluster/test_membership.py`, `test_replicas_that_exchange_addresses_keep_their_members`.

**Cost.** None beyond that fix's.
