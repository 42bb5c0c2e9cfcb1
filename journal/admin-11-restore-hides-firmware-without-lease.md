# admin-11: Offline firmware without a lease is not counted from 96 hours after a restore (open)

Found by reading, as a limit of the fix of admin-10. Firmware before 0.6.0 acts for as long as it is offline. If it has not fetched since a restore,
`unstopped_count` and `rolled_back_count` omit it after 96 hours.

**Cause.** A device's release is only in its report, and a backup has no reports.

**Failed attempt.** Counting every device without a report for ever passes the test below. It also counts an expired lease
(1 instead of 0 in `test_device_is_unstopped_after_a_restore_until_it_fetches_or_a_lease_ends`). Uninstalled and revoked devices never fetch, so the
count could never again confirm a stop. No rule can tell them apart from an existing backup, which is the same in both cases.

**Not tried.** Saving the releases in new backups. That would still miss devices whose first fetch follows the backup.

**Test.** tests/known_issues/test_operator.py::test_offline_firmware_without_a_lease_is_unstopped_long_after_a_restore, an expected failure.
