# The log names the devices whose firmware has no lease

Closes admin-11.

## Problem

Firmware before 0.6.0 acts for as long as it is offline. Only a device's report had its release, and a restore or the loss of every table loses the reports.
A revoked device then left `unstopped_count` after 120 hours although it still acted. With the test below, the count was 0 instead of 1.

## Options

They were compared by reasoning. Only the chosen one was built.

| Option | Hides an acting device | Cost |
|---|---|---|
| An unknown release never expires, and an operator retires devices | Never | After one gateway crash, every uninstalled device counts for ever. After a restore, so does every device that was ever revoked. All fleets pay for firmware that few have |
| One logged flag for the whole fleet | Only if the first such report is lost | The same cost, as soon as one hostile device states release 0.5.0 |
| The gateway withholds the policy until the log has the device | Never | A commit before each old device's first fetch. Release 0.7.0 has served them already |
| **A `FirmwareRecord` entry that names each such device** | Only if the device's first report is lost within a minute | At most three records of 10 bytes for each device, and none for firmware with a lease |

The logged release only rises, through 0.4.0, 0.5.0 and 0.6.0, so a hostile device cannot grow the log. A report always outranks it.
Each replica looks for unrecorded devices every 30 to 60 s. That took 0.1 ms for 1,000 synthetic rows, and 37 to 52 ms for 10,000,000.

## What is assumed

A device whose release neither the log nor any table has is taken to have a lease, unless another device reports firmware without one.
Its records equal those of an enrolled device that was never installed, so a rule that counts it for ever counts those too.
A device that is downgraded after its upgrade was recorded is known only by its report.

## Tests

`test_only_firmware_without_a_lease_is_unstopped_long_after_its_report_is_lost` replaces the expected failure. Like that of release 0.7.0, it has a second device on 0.6.0 that must expire.
`test_restore_keeps_counting_revoked_firmware_that_ignores_the_rollout` runs the commit and a takeover on real replicas.
