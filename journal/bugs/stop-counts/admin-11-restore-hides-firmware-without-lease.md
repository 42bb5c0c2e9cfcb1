# admin-11: Offline firmware without a lease was not counted from 96 hours after a restore

Found by reading, as a limit of the fix of admin-10. Firmware before 0.6.0 acts for as long as it is offline. If it had not fetched since a restore,
`unstopped_count` and `rolled_back_count` omitted it after 96 hours.

**Cause.** A device's release is only in its report, and a backup has no reports. The count assumed a lease.

**Fix.** An unrevoked device without a report counts until it fetches, if it was enrolled by 96 hours after the restore. That period allows for repeated enrolments.

**Test.** `test_device_is_unstopped_after_a_restore_until_it_fetches` in tests/server/test_monitoring_counts.py

**Cost.** A device that never fetches again counts until an operator revokes it, even if its lease has expired.

**The rest.** A revoked device was still omitted after 96 hours, as was firmware without a lease whose reports were lost with the disks (repeat-6).
[The log now records such firmware](../../decisions/firmware-in-the-log.md).
