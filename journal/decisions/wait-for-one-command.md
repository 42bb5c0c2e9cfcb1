# `--wait` concerns one command

Closes limits-2, limits-3, review-4 and dashboard-8 of release 0.8.0, which model testers found.

## Problem

The wait compared two counts of the whole fleet. Either could change for other reasons than the command: an earlier stop, a revocation, or silence.

## Whose devices

| Option | Result |
|---|---|
| Rows whose `stop_index` is at least the command's index | The steps of another ramp and later stops count too |
| A list of the devices, taken at the command | State for each waiting client, which a failover loses |
| Each row names the first and the last command that stopped or scheduled it | A command between them loses its devices, and succeeds with 0 of 0 (stop-2) |
| The command's labels and share alone | `--keep-labels` depends on the shares at the command, and `rollout show --wait` knows neither |
| **Each row names the last two such commands** | Any replica can answer. A row whose two commands are both later counts against the wait, and never for it |

Only the command's own devices count as stopped, but a device with its labels that has yet to acknowledge an earlier stop is pending. A repeated command thus waits for all that remain online.
I considered letting it inherit the previous stop. That is limits-2 again, if the previous stop was of other devices.

`tests/server/devices/test_wait_invariant.py` compares the counts of each command with a model that keeps its devices. It found that my first version counted the devices
which a command's own rising ramp admits as resumed.

## Which entries

A revocation or an enrolment has one entry for each page, and a `rollout set` one for each spelling.

| Option | Result |
|---|---|
| Join a page to a previous one of at least 1,000 devices that is under 30 s old, and join consecutive spellings | Small pages were separate commands (second-3), an entry in between split a command (stop-5), and a second revocation inherited the first one's acknowledgements |
| A field in each body, or in the entry | A replica of 0.8.0 that serves the write would drop it |
| **The first 8 of the 16 random bytes of `commit_id` are the command's** | No format changes, and every release commits them |

The table keeps the first index of the 256 commands with the most recent entries. The pages of a client of 0.8.0 remain separate commands, so a wait after a revocation still awaits every revoked device.
For `rollout show --wait`, the table infers the labels from the first entry's change of the rollout. If they are unknown, it awaits every earlier stop's devices.

## Silence

| Option | Result |
|---|---|
| Only devices that are online now | A blocked port is a success after 10 minutes |
| That, but 0 of 0 fails | One device that answers hides all others |
| Devices that were online within 10 minutes of their own step | A port that is blocked between two steps of a long ramp is a success |
| Only the devices that have been online since the command | Those that stopped and left hide online devices that act, which is limits-3 |
| **The share must hold for both the first and the last set** | Chosen |

A device that leaves cannot be told from one that is cut off, and both keep acting. So a fleet with short sessions can miss 95%, and a wait without a timeout would never end.
It exits with 1 once no online device is pending, and says how many went offline.

My first version still succeeded after an outage: all devices were offline, and the first to return acknowledged at once. If a round was over 5 minutes late, a command in the next 10 minutes now awaits the devices from before.
A blocked agent port leaves no such trace in the log, and a device's next request overwrites the time of its report. But a stopped device keeps the index of its last lease.
So "online since the command" now begins at the entry after the last lease of any of the command's own devices. That costs one more pass over three columns.
A device that returns after a rollback or during a ramp gets a new lease, which hides the gap.

| Option | Result |
|---|---|
| A wait that has seen no device online remembers how many it awaited | It misses a port that opens before the first count, and a resumed wait |
| Ignore the leases after the command | Once every online device has renewed, the last earlier lease is of a device that was already offline, and the wait includes it |
| A column with each device's previous lease | 4 bytes for each device, and work for each request |
| **Ignore them, and record the last earlier lease when the table applies the command** | One integer for each of the last 256 stops. A table without it behaves like the second option, and so never succeeds early |
