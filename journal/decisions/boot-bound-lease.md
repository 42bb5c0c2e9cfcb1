# A lease belongs to one boot, and is never on disk

Closes recorded-8 and lease-5, and reduces recorded-8a to a reboot.

## Problem

[0.7.0 saved the lease](lease.md#restarts) in the state directory. A disk that refused every write, a snapshot, or the original of a copied directory then equals the disk of a
device that was never stopped, and an offline start acted. Each earlier fix (a marker file, its change time, charges per restart) excluded one such history.
The cluster now stops counting a device once it has acknowledged a stop, so a revived lease would also be a wrong count.

## Options

| Option | Result |
|---|---|
| More evidence on disk | Cannot work: the two disks are equal |
| Memory only | Safe. Every firmware restart of an offline device ends its acting |
| Delete the saved lease at the start, and write it only at a clean exit | A stop needs no I/O, but a crash or a watchdog's SIGKILL loses the lease. Not built |
| A tmpfs file, named by the boot ID, the server key and the device's name | Chosen. Its expiry is on `CLOCK_BOOTTIME`, so the wall clock and the charges go |

With a restart every hour, an offline device now acts for 95 whole hours of its 96. In 0.7.0 that was 94 with a wall clock, and about 48 without.
The cost is a reboot: by the calculation in lease.md, a mostly offline fleet that reboots nightly loses 35% of its acting time. That was not measured again.

## What the tmpfs file alone misses

- **A process that cannot see the file** receives the stop: one of another user or container, or 0.7.0 after a downgrade. The file and the session therefore share a random `lease_id`.
  A process that did not resume the lease, or that receives a stop, replaces it. The disk can thus deny a lease, but never grant one. This also keeps tests with one identity from resuming each other's leases.
- **An earlier image of the state** may hold a rolled-back version. The file has `min_valid_version`, and a state with a lower one gets no lease.
- **A failed deletion.** Withholding the stop token is not enough, because `highest_version_seen` acknowledges too. The agent sends nothing until the deletion succeeds, and stays counted.
- **A revocation on a read-only disk** goes to the tmpfs too. It is lost only if the device reboots and a restore also loses it.

## Acknowledgement

Any request with the token and a report is an attempt, so the fetch after a rollback needs no second request. A request of its own is padded from 84 to 118 bytes, the size of its largest reply:
unpadded, a device whose address changes with every exchange would never get past `ADDRESS_UNVALIDATED`. It has its own backoff, because a revoked device's link is suspended for an hour.

## Tests that changed

| Before | Now |
|---|---|
| `test_offline_device_acts_until_its_lease_expires` (48 to 95 hours), `test_restarts_do_not_shorten_the_lease_of_a_device_with_a_clock` | The first, with exactly 95 hours in each case |
| `test_clock_that_resumes_from_the_last_save_adds_no_acting_time`, `test_lease_that_a_restart_ended_does_not_return_with_the_clock` | `test_wall_clock_does_not_change_a_resumed_lease` |
| `test_lease_of_release_0_6_0_outlasts_the_upgrade` | `test_upgrade_keeps_the_policy_and_deletes_the_lease_of_release_0_7_0`. The promise is reversed on purpose |
| `test_stop_is_saved_soon_after_a_read_only_disk_recovers` | `test_revocation_is_saved_soon_after_a_read_only_disk_recovers`, which reads the disk |
| `test_report_is_omitted_for_a_cluster_that_cannot_decode_it` | `test_sections_are_omitted_for_a_gateway_of_release_0_7_0` |
| `test_short_sessions_without_a_wall_clock_receive_a_stop_within_an_hour_of_uptime` read `may_act` | It looks for the stop among the replies, because a power cut now ends the lease anyway |
| `test_correction_of_an_earlier_clock_does_not_reset_the_meter` relied on the lease's periodic saves | It saves explicitly |
| Seeded bug `need_free_space_for_stop`, which can no longer revive a lease | `keep_saved_lease_at_stop` |

`test_permission_needs_a_grant_of_this_boot_after_the_last_stop` states the invariant as a property. In `tests/agent/harness.py`, `start_agent` is a reboot, and `restart_process` keeps the boot.

## The exact rules of 0.8.0

The lease is never on disk, so no failed write, copy or snapshot can revive it. The agent keeps it in the **runtime directory**, which must be a tmpfs:
`runtime_directory`, `$FLEETGRAD_RUNTIME_DIRECTORY` or `/dev/shm`. At a stop it deletes the lease there, and then
acknowledges. While that deletion fails, it sends nothing.

| Event | The lease |
|---|---|
| Restart of the process, or a change of the wall clock | Continues. Without a runtime directory, a restart ends it |
| Reboot | Ends. The agent fetches at once, and an offline device runs its fallback until it reconnects |
| Rollback | Ends until a later version is installed |
| Revocation | Ends until the device has another name or server key, or you delete `state/lease`, even if a restored cluster has lost the revocation. With a read-only disk, the agent remembers it until a reboot |
| New server key | Ends until the next fetch. `runtime.key_generation` rises, and undecided submissions get no outcome |
| A write blocks for over 30 s | Is suspended until the write returns, because the agent cannot receive a stop |
