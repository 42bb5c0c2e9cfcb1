# reading-7: A failing backup was silent

Found by the model tester of the `review` area. It was found by reading.

**Cause.** No metric, alert or failure handler covered the timer. The manual also told operators to copy all of `administrator` after a
rotation, which can replace their receipts.

**Fix.** The manual now names only `administrator/credentials`. Each successful `backup create` reports to a replica, which exports
`fleetgrad_backup_age_seconds` for the alert `FleetgradBackupMissing`. An `OnFailure=` handler would miss a backup machine that is off.

**Test.** tests/server/test_commands.py::test_backup_age_counts_only_successful_backups, and deploy/alerts/tests.yml

**Cost.** One request for each backup. A monitored cluster with less than one backup an hour has a warning.
