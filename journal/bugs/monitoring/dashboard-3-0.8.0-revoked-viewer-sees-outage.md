# dashboard-3 (0.8.0): a revoked viewer was told that the cluster was down

A model tester revoked a viewer whose page was open. It said "No replica answers" while all replicas served.

**Cause.** The proxy answered 503 for every error, and the page discarded the body.

**Fix.** Only an unavailable cluster gets 503. A denied or refused request has its own badge, with the text of the error.

**Cost.** None.

**Test.** tests/server/dashboard/test_dashboard_faults.py::test_refusal_is_shown_with_its_cause_and_not_as_an_outage

**Second fix.** After a restore or a certificate rotation, the replicas' certificates are unknown to the old directory, and that also was a 503. It is now `UntrustedClusterError`, which the page shows as "Access denied", with the advice to get a new directory.
`test_directory_that_trusts_no_replica_gets_an_explanation_without_retries` in tests/server/test_operators.py shows it on a live cluster.
