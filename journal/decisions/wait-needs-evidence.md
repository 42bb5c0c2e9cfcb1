# A wait omits a device only on evidence

Closes stop-15, stop-17 and stop-18. It replaces the rules of stop-9 and stop-12.

## Problem

`--wait` does not await devices that are offline from before the command. After a loss of reports, "no report" was taken for "offline" once some time had passed.
Each choice of that time gave a wrong answer, because silence looks the same for a device that is off and one that acts without a route.

## Rule

A device that may hold a lease is omitted only if the table would have its last request. Otherwise it is awaited until it reports, or until the lease from that request has expired.
`_may_lack_last_report` in server/devices/stop_progress.py is the only implementation. The request may be lost in four cases:

| Case | Devices | Until |
|---|---|---|
| A restore | Those without a report since | The restore's leases expire |
| Heads that no worker's span covers, as with empty or old disks on all replicas | Those that had been in the rollout, and have no later report | The leases from those heads expire |
| The records of half of the replicas end before the command | All | Those records arrive |
| The records of one replica end before the command, its pages do not arrive, and its gateway may serve | All | They arrive, or no worker of it is found serving |

Firmware that the log records as having no lease never expires. A fork cannot count the devices that it lacks, so its waits fail until their leases have expired.
The 10 minutes now only decide when a wait without a timeout gives up. `contact_start_time`, the two `active_count` fields and `restore_unix_time` are deleted.

## Options

| Option | Result |
|---|---|
| Await every presumed device without a report | After each crash of a gateway, and while one replica is down, devices that never connected fail every wait (listed-6) |
| Await devices with lost reports only for stops within 10 minutes of the loss | stop-17 |
| Require a majority's records up to the last change of permissions | Other commands could prolong a wait at full size. The command's own index suffices |
| Always fail in a fork, without an option | No script could use `--wait` for 31 days |

## Tolerance

One replica's last seconds, and up to 20 entries around a crash of every gateway, do not count as lost history. A device whose only recent request fell in that time is taken to be offline; it stays in `offline_unstopped_count`.
The records of a replica that is not found serving may end at any time. That is wrong if it served unread before ([stop-19](../bugs/stop-counts/stop-19-unread-replica-is-lost.md), open).
A takeover is taken to know every device, although it can lack an enrolment whose command exited with 3.
The wait for a revocation succeeds in a fork, although `--label` cannot have selected a device whose enrolment is lost. The entry has only indexes, so the wait cannot tell a label from names, and it claims nothing about unrevoked devices.

## Cost

For 5 days after a takeover, a wait fails if over 5% of its devices have never reached the new cluster (stop-9). Each count of a stop reads two more columns; that was not timed.

## Test

tests/server/devices/test_lost_history_wait.py runs random takeovers, forks, empty and old disks, crashes and late stops against a model of the leases.
It checks each success, and that a stop with 21 of 24 devices offline succeeds once all have reported or the lost leases have expired.
