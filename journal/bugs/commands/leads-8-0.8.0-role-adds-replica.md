# leads-8 (0.8.0): The role `administrator` could record a new replica

Found by a model tester. `ChangeMembership(added_address=...)` from an operator's directory was committed.

**Cause.** Additions and removals had one access level.

**Fix.** An addition needs a replica's certificate, which `cluster add` takes from the cluster directory.

**Cost.** The `cluster add` of 0.8.0 is refused.

**Test.** `test_each_endpoint_serves_exactly_its_roles` in tests/server/test_operators.py.
