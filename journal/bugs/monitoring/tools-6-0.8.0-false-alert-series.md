# tools-6 (0.8.0): two series raised false alerts

A model tester saw the round trip of a removed replica stay in the metrics, and an operator's rollback with the reason "automatic: nightly job" count as the learner's.

**Cause.** No measurement was ever deleted, and only the reason's prefix identified an automatic rollback.

**Fix.** Each scrape drops the measurements of former members. An automatic rollback also has no operator.

**Cost.** None.

**Test.** tests/server/test_admin_logic.py::test_metrics_omit_the_round_trip_of_a_removed_replica, and test_rollback_of_an_operator_is_not_automatic_whatever_its_reason
