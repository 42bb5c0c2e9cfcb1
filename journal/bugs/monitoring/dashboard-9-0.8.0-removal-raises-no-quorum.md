# dashboard-9 (0.8.0): a removal raised a false "No quorum"

A model tester saw it for one poll, above three serving replicas, in one of three removals.

**Cause.** By reading: the request that requires a quorum fails during the election, and the second request reports no quorum without checking again.

**Fix.** If the result lists a serving replica, the dashboard asks once more, and shows that result.

**Cost.** A real loss of the quorum appears one request later while a gateway still serves.

**Test.** tests/server/dashboard/test_dashboard_faults.py::test_election_between_two_requests_is_no_loss_of_the_quorum
