# repeat-6: A restart of all replicas loses up to 30 s of device reports

Found by a model tester. Four devices got their first permission, and `rollout set 0` gave an `unstopped_count` of 4. After a graceful restart of all replicas, it was 0.

**Cause.** `follow_reports` saves every 30 s, and not at shutdown.

**Fix.** Open, and none was tried. It needs a last collection and save, and the supervisor must stop the gateway workers after them.

**Test.** tests/known_issues/test_reports.py::test_collected_reports_outlast_a_shutdown, as an expected failure
