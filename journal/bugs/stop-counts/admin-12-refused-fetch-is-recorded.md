# admin-12: A refused fetch hid a device that could still act

The model tester of the `admin` area found it by reading. In a test, a permitted device whose only later fetch was refused as `ADDRESS_UNVALIDATED` or
`CATCHING_UP` was missing from `unstopped_count` and `rolled_back_count`.

**Cause.** The gateway recorded a fetch, a permission and a revocation before it knew whether it would send them.

**Fix.** It records them only with a reply or the refusal `REVOKED`.

**Test.** tests/server/test_monitoring_counts.py::test_refused_fetch_delivers_neither_a_stop_nor_a_rollback

**Cost.** A device whose fetches are all refused counts as offline. A gateway still cannot know that the network lost a reply.
