# stop-17: After a restore, `--wait` could succeed while unknown or unreachable devices act

A model tester of the fix of stop-12 found two cases, each with 40 devices that held leases.

| Case | Output, with exit status 0 | Cause |
|---|---|---|
| A fork whose backup lacks their enrolment | "2 of 2 online devices have stopped" | The table has `may_lack_enrolments`, but `StopProgress` does not. The fork cannot count these devices |
| A stop over 10 minutes after a takeover that they never reached | "1 of 1 ... 40 offline devices may still act" | They count as offline from before the command, once half of `active_count` have reported. That was 0 |

**Fix.** [A wait omits a device only on evidence](../../decisions/wait-needs-evidence.md). A device without a report since the restore is awaited by every stop until the lost leases expire.
In a fork, a wait whose share has stopped exits with 1 until then, and names the cause. No replica can know whether the operator has repeated every enrolment, so `--known-devices-only` states that.

**Cost.** stop-9 affects later stops too. A table that is rebuilt without a peer skips old rounds, so a takeover of a former fork can count as a fork for another 31 days.

**Test.** The two that name stop-17 in tests/server/devices/test_presumed_lease_wait.py, and test_lost_history_wait.py beside it.
