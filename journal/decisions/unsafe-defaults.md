# Warnings that described faults

**Problem.** A review before release 0.4.0 tried the manual's warnings. These could lose data or give a wrong result under
default settings.

| Fault | Evidence | Fix | Rejected |
|---|---|---|---|
| `fleetgrad fleet` trained any cluster, such as the one in `FLEETGRAD_CLUSTER` | On a real-time cluster with two devices, a run of 43 s enrolled 5,000 more for good, and committed two versions with adversaries' gradients | It refuses a cluster with `time_scale = 1` and a device that is neither simulated nor revoked. `--allow-real-devices` is for testing firmware among a simulated fleet | Refusing every cluster with other devices: the fault campaigns enrol their own clients, and an accelerated cluster is never in production |
| A restore under a clock before the previous restore continued with the backup's next number | From `create_rollback`: the lost cluster has already used that number for other weights | A clock before the creation or the last restore is refused | Comparing with the last entry's time: one replica's wrong clock would block a restore. A fixed jump: two restores of one backup would collide |
| A damaged backup was extended without an error | A run after a change to an old entry succeeds (`test_backup_reports_damage_to_its_old_entries_within_a_day`) | One run a day verifies everything | Verifying in every run: 4 minutes per year of history, on a timer of five. Downloading it again silently: that hides a failing disk |
| Any `etcd` on `PATH` was started | With 3.3.15, `cluster up` timed out with `this disk is a founding member`. 3.7 removed the `--experimental-*` flags. Repeated exits make a replica discard its log if the others have a quorum | Versions other than 3.4 to 3.6 are refused by name | Renaming the flag for 3.7: no binary was available to test the rest, such as the reader of the write-ahead log. Falling back to conda-forge's 3.4: it could be a downgrade of existing data |
| The C client kept its state under a new server key | A cluster below the saved `highest_version_seen` refuses it as `CATCHING_UP`. By its code, a repeated `submit` also prints the old cluster's outcome | A third file holds the key, and a change discards the policy and the submission | A field in the existing records: they are images of structures, so it would need a migration |

`datetime.fromisoformat` read `2026-07-14 16.30` as 16:00:00.3, and `2026-07-14 16:00-19:00` as a UTC offset. Both are refused now. A
range that ends by 12:00 is still a valid offset, and is read as one unless another row of its column is refused.

## The reread of the caveats for 0.5.0

| Caveat | Fix | Rejected |
|---|---|---|
| A wider `rollout set` ended a label's exclusion | A share of 0 stays until a command names its labels | Keeping every label's share, because `rollout set 0` must stop all devices |
| A revoked device kept acting, and `rollout set 0` could not reach it | The agent treats `REVOKED` as the control group | |
| `discount = 0` had changed from automatic to literal | It is refused | Keeping it as automatic, which hides a special value |
| A restore undid later quarantines and rollout changes | Receipts cover them. With no receipt, the rollout restarts at 0 | Always restarting at 0, which ends a running trial for no reason |
| Old firmware acts in the control group | `rollout report` warns if the cluster predates 0.5.0 | Leaving those devices out: the log does not record firmware |
| `FleetgradReturnDropped` compared gains across a job update | It compares only where the thermostat's return is equal | Silencing it for a day, just when a drop is most likely |

## Why no rule keeps the margin

No rule could keep the margin. Suppose that a tenth and a fifth of the devices have the same observations, but need opposite actions. Either group may be the adversaries, and the
cluster sees the same gradients in both cases. On `valve.toml`, a search found no policy that keeps over 0.92 of the gain in both.
