# stop-9: after a restore or a rejoin, `--wait` cannot succeed while one device is offline

Open. Found by a model tester, in 3 of 3 restores and 1 of 1 rejoins that lost the records of the leases. It is a regression: release 0.8.0 exits with 0 after the restore.

**How it showed.** After a takeover, 20 agents acknowledged the stop, and one device stayed offline. `rollout show --wait` and `rollout set 0 --wait` exited with 1: "0 of 0 online devices have stopped; 1 offline devices may still act".
docs/rollout.md says that such a device is shown but not awaited. The failure lasts until every offline device has reported or been revoked. No device is missing from `unstopped_count`.

**Cause.** `count_devices` in server/devices/stop_progress.py counts a device as stopped only if a grant to it is recorded. A device whose lease is only presumed is pending, and is in no count once it has acknowledged.
With no stopped device, `is_share_stopped` in cli/stop_wait.py concludes that all of the command's devices were offline, which has been a failure since 4e3e0d4f.

**Fix.** None was attempted: it was found too late to test a change to the condition for success. The tester suggests counting a command's own device as stopped if its lease was presumed and it has acknowledged the stop.

**Test.** tests/known_issues/test_presumed_lease_wait.py. The cases `restore` and `rejoin` are strict expected failures, with the message above. The control passes.
