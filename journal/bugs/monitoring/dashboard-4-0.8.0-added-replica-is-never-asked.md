# dashboard-4 (0.8.0): a running dashboard never asked an added replica

A model tester replaced the replicas one by one. The page stayed "Unreachable" on a healthy cluster.

**Cause.** The command read the list of replicas once.

**Fix.** A thread reads the membership every 2 s, and the last list stays without a quorum. Reading it with the requests of the page would miss a replacement while no page is open, and reading `administrator.toml` again would not help an operator whose directory is a copy.

**Cost.** One small request every 2 s. A dashboard that is suspended while every replica is replaced still needs a restart.

**Test.** tests/server/dashboard/test_dashboard_faults.py::test_client_learns_of_a_replica_without_a_page_and_keeps_it_without_a_quorum
