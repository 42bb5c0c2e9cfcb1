# admin-11: Offline firmware without a lease was not counted from 96 hours after a restore (open for revoked devices)

Found by reading, as a limit of the fix of admin-10. Firmware before 0.6.0 acts for as long as it is offline. If it had not fetched since a restore,
`unstopped_count` and `rolled_back_count` omitted it after 96 hours.

**Cause.** A device's release is only in its report, and a backup has no reports. The count assumed a lease.

**Fix.** An unrevoked device without a report counts until it fetches, if it was enrolled by 96 hours after the restore. That period allows for repeated enrolments.

**Test.** `test_device_is_unstopped_after_a_restore_until_it_fetches` in tests/server/test_monitoring_counts.py

**Cost.** A device that never fetches again counts until an operator revokes it, even if its lease has expired.

**Still open.** A revoked device is omitted after 96 hours, as is firmware without a lease whose report a crash lost (repeat-6).
Counting those for ever was tried: decommissioned devices never fetch, so the count could never again confirm a stop. No rule can tell them apart from an existing backup, which is
the same in both cases. Releases in new backups would still miss devices whose first fetch follows the backup.
The expected failure for both cases is `test_firmware_without_a_lease_is_unstopped_long_after_its_report_is_lost` in tests/known_issues/test_operator.py.
It has one device on 0.4.0 and one on 0.6.0, and expects only the first. The same fleet passes in tests/server/test_missing_reports.py if no report is lost.
