# A ramp is a series of committed rollouts, and the lease's duration travels with each grant

Stopping 3,000,000 homes within one poll interval moves gigawatts. The stop counts, the stop tokens, the savings report and the checker all assume
that a device's permission is a function of a log index.

| Option | Consequence |
|---|---|
| **Chosen: replicas commit each step as a `Rollout`** | No consumer changes beyond one interpolated fraction. The report gets each step's true probability. It costs 20 to 200 entries, and one more poll of each stopped device for each step |
| One entry, with progress from the clock | Two gateways can disagree at one index, so an acknowledgement no longer proves a stop |
| Progress from the rounds' elapsed time | Every round becomes a change of permissions, and rounds of an hour give no ramp |
| A delay on the device | Earlier firmware stops at once, and the device acts after it has acknowledged |
| Steps from the command's process | A closed terminal leaves the fleet half stopped |

These were compared by reasoning, not by measurement.

## Overlapping commands

The first design had one ramp, which a later command restarted. A ramp for the south would then have prolonged the north's, and a short one for
hospitals would have stopped the whole fleet in seconds. Each command now keeps the shares and the progress that it started from, and a device follows the last
command that selects it. `test_no_share_jumps_unless_an_immediate_command_selects_the_device` checks that on random commands.

## The lease setting

Firmware before 0.8.0 ignores it, so the table keeps two expiries and records which kind of lease it granted. After a shorter setting, a device that lost the
reply keeps its longer lease, so expiry stays in the order of the grants. A restore assumes the longest setting in the log. A restore from a copy that lacks a longer setting would count devices for too short a time.

## `--wait`

The limit of 2 s for `rollout set` is met at 20,000 devices, with 0.5 to 0.7 s. The one run with 1,000,000 was interrupted during its first `rollout set`, after 272 s of enrolment, and gave no figure. Its label search uses the device table, it waits 0.5 s at most for a due round, and it counts at most 1,000,000 devices.

At Murrow Grid 85% of the devices with a lease are offline, so a share of all devices would take 96 hours. A share of those seen in the last 90 minutes
includes many that have left, with sessions of two hours. The share is therefore of the devices seen in the last 10 minutes, and the others are always printed.
