# tools-2 (0.8.0): A partition hides that no change can be confirmed

Found by a model tester. One replica was isolated together with the store, and `FleetgradRepositoryUnavailable` never fired.

**Cause.** An archiver that gets no entries has nothing to upload, and so no error. Both the rule and the status took that for success.

**Fix.** The rule omits lagging replicas. The status ignores an archiver that is more than 3 entries behind one that fails.

**Cost.** During a burst of entries, the status can briefly be `unreachable` if only one archiver reaches the store.

**Test.** The case "only an isolated replica reaches the repository" in deploy/alerts/tests.yml, and `test_archiver_without_the_new_entries_does_not_make_the_repository_available` in tests/server/test_repository_peers.py.
