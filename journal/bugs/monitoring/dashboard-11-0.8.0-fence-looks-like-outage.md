# dashboard-11 (0.8.0): a fenced cluster looked like a passing outage

A model tester took over the repository of a running cluster. Its page showed "No repository", "Paused", green replicas and an active learner.

**Cause.** The page had no case for the repository state `fenced`.

**Fix.** A red "Fenced" replaces those badges, and says that the state is permanent and the counts are obsolete. No replica is green.

**Cost.** None.

**Test.** tests/server/dashboard/test_dashboard_faults.py::test_fenced_cluster_is_permanent_and_has_no_learner
