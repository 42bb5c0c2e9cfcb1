# tools-7: A replica of 0.5.0 changed devices that a command did not select

Found by the model tester of the `tools` area. During an upgrade, an exception to an exclusion was dropped.

**Cause.** The serving replica computes the shares, with its own release's rule.

**Fix.** While exclusions exist, the client refuses a positive share if a replica runs 0.5.0.

**Test.** tests/server/test_operator_writes.py::test_label_shares_are_not_rewritten_by_a_replica_of_release_0_5

**Cost.** Up to two more requests for a positive share.
