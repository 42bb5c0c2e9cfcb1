# review-4 (0.8.0): `--wait` succeeded for a stop that reached no device

A model reviewer gave 20 devices a lease, and let them send nothing after the stop. The command exited with 0 at "0 of 0 online devices".

**Cause.** A device left the denominator after 10 minutes of silence, and 0 of 0 was a success.

**Fix.** The share must also hold among all devices that have been online since the command, or since before an outage or a blocked port that directly precedes it. A cancelled stop fails too. [The decision](../../decisions/wait-for-one-command.md) has the options.
The script now exits with 1, at "20 devices went offline without an acknowledgement".

**Cost.** Where more than 5% of the online devices leave before they get the stop, the default wait lasts until they return, or exits with 1.

**Test.** tests/server/devices/test_stop_wait.py::test_silence_after_the_command_is_no_success, test_first_device_after_an_outage_is_no_success, test_first_device_after_a_blocked_port_is_no_success and test_cancelled_stop_is_no_success

**Second fix.** After a rollback or during a ramp, a wait that started after a blocked port had reopened still succeeded on the first returning devices, because their new leases hid the gap.
Only leases from before the command now count, and the table records the last of them when it applies the command. That replaces the count that the client remembered.
It costs one pass over three columns for each stop. A table that replays the command after its devices' later leases lacks that record, and may also await the devices that last went offline before it.
`test_wait_that_starts_after_a_blocked_port_reopened_awaits_all_devices` fails without it.
