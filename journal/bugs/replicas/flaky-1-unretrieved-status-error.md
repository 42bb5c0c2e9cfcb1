# flaky-1: a stopping process logged "Task exception was never retrieved: Session is closed"

Seen once by a model developer in `maintained-etcd-test`. It failed no test.

**Cause.** `EtcdClient._fetch_leader_term` shields a shared request from its callers' cancellation. If the session closed before that request began, nobody retrieved its error.

**Fix.** The client retrieves the error of each of its finished requests. A caller that still waits gets it as before.

**Test.** tests/cluster/test_shutdown.py::test_failed_status_request_of_a_cancelled_caller_logs_nothing
