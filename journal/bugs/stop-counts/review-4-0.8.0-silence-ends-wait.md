# review-4 (0.8.0): `--wait` succeeded for a stop that reached no device

A model reviewer gave 20 devices a lease, and let them send nothing after the stop. The command exited with 0 at "0 of 0 online devices".

**Cause.** A device left the denominator after 10 minutes of silence, and 0 of 0 was a success.

**Fix.** The share must also hold among all devices that have been online since the command, or since before an outage or a blocked port that directly precedes it. A cancelled stop fails too. [The decision](../../decisions/wait-for-one-command.md) has the options.
The script now exits with 1, at "20 devices went offline without an acknowledgement".

**Cost.** Where more than 5% of the online devices leave before they get the stop, the default wait lasts until they return, or exits with 1.

**Test.** tests/server/devices/test_stop_wait.py::test_silence_after_the_command_is_no_success, test_first_device_after_an_outage_is_no_success, test_first_device_after_a_blocked_port_is_no_success and test_cancelled_stop_is_no_success
