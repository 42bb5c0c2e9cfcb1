# dashboard-4: "Latest version" included devices on a rolled-back version

Found by the model tester of the `dashboard` area. Eight offline devices counted as up to date 25 versions after a rollback.

**Cause.** `latest_version` means the newest version that the device had, and the report was never compared with the log.

**Fix.** A report from before the last rollback counts as `older_version`, and in `rolled_back_count`, which the page and the metrics show.
It is left out of the online counts, which would otherwise raise "Policy refused" after every rollback.

**Test.** tests/server/test_monitoring_counts.py and tests/server/test_dashboard.py

**Cost.** The comparison uses the clocks of two replicas.
