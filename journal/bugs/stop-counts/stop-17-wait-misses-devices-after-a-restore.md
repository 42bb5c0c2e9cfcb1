# stop-17: After a restore, `--wait` can succeed while unknown or unreachable devices act (open)

A model tester of the fix of stop-12 found two cases, each with 40 devices that held leases.

| Case | Output, with exit status 0 | Cause |
|---|---|---|
| A fork whose backup lacks their enrolment | "2 of 2 online devices have stopped" | The table has `may_lack_enrolments`, but `StopProgress` does not. The fork cannot count these devices |
| A stop over 10 minutes after a takeover that they never reached | "1 of 1 ... 40 offline devices may still act" | They count as offline from before the command, once half of `active_count` have reported. That was 0 |

**Open.** No fix was attempted. For the first, the wait can fail with that reason while `may_lack_enrolments` holds. The second is the trade-off of [stop-12](stop-12-one-device-completes-a-restore.md).

**Test.** An expected failure in tests/known_issues/test_table_counts.py shows the first.
