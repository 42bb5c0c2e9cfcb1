# stop-9: after a restore or a rejoin, `--wait` cannot succeed while one device is offline

Found by a model tester, in 3 of 3 restores and 1 of 1 rejoins that lost the records of the leases. It is a regression: release 0.8.0 exits with 0 after the restore.

**How it showed.** After a takeover, 20 agents acknowledged the stop, and one device stayed offline. `rollout show --wait` and `rollout set 0 --wait` exited with 1: "0 of 0 online devices have stopped; 1 offline devices may still act".
docs/rollout.md says that such a device is shown but not awaited. The failure lasts until every offline device has reported or been revoked. No device is missing from `unstopped_count`.

**Cause.** `count_devices` in server/devices/stop_progress.py counts a device as stopped only if a grant to it is recorded. A device whose lease is only presumed is pending, and is in no count once it has acknowledged.
With no stopped device, `is_share_stopped` in cli/stop_wait.py concludes that all of the command's devices were offline, which has been a failure since 4e3e0d4f.

**Fix.** A presumed lease now counts like a recorded one: against the command until the device acknowledges, and for it afterwards.
That alone, which the tester suggested, would be a wrong answer. The reports are lost too, so the first device to return would be "1 of 1 online devices".
A presumed device without a report therefore counts as possibly online (`unreported_count`), until the devices have had the time for three polls.

| That time begins | Result |
|---|---|
| At the restore's entry, or the table's creation | If the address changes 10 minutes later, the first device is a success |
| At the table's first report | The same, if one device in a laboratory reaches the cluster at once |
| When the devices of the last manifests have returned | After hours of outage, other devices are online, and no wait succeeds |
| **When the table has reports of over half as many devices as were active before the restore** | Chosen. After a rejoin, that is the first report. Until then, the devices count as silent once 10 minutes have passed |

`rollout set 0 --wait` after a restore stops nobody, since the restore has set every share to 0. Like any repeated stop, it failed whenever one device was offline.
It now succeeds if no online device is left, and the last stop has the same labels and has itself succeeded. So it never succeeds where that stop's wait would fail, or by other devices' acknowledgements (limits-2).

**Cost.** After a restore with over 5% of the devices offline, a wait takes at least 10 minutes. It can be early if over half of the active devices reach the cluster and the others never do, as with any device that is offline from before a command.

**Partly undone.** The chosen time and the rule for repeated stops both gave wrong answers (stop-12, stop-13). A restore now awaits every device without a report, and that rule is deleted.
So this bug is open for a restore at which over 5% of the counted devices stay offline. The wait then exits with 1, which is the safe error.

**Test.** tests/server/devices/test_presumed_lease_wait.py. The offline majority after each fault is a strict expected failure.

**Reruns.** In the tester's scripts, `rollout show --wait` now exits with 0 after the restore and after the rejoin. `rollout set 0 --wait --timeout-seconds 10`, a minute after the restore, still exits with 1:
a repeated stop awaits every device that may be online, and the 10 minutes had not passed.

**No safe fix exists.** Take two fleets with the same log. In one, the silent devices are switched off. In the other, they act and lack the new address. Every replica receives the same requests in both,
so a rule that succeeds in the first is a wrong answer in the second. Three rules with thresholds were tried, and gave stop-12, stop-15 and stop-17. The control group is no exception, because a takeover lacks unconfirmed shares.
[The present rule](../../decisions/wait-needs-evidence.md) fails until the devices report or the lost leases expire, and its error says what to do.
