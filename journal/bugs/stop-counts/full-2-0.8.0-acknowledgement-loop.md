# full-2 (0.8.0): changes for other devices made each stopped device poll once per round trip

A model tester saw 139,000 requests a second instead of 42,000 during an enrolment.

**Cause.** A stop token was issued whenever the acknowledged index was below the last change of any device, and agents echo a new token at once.

**Fix.** A gateway's session has an upper bound on its device's own last stop. It rises if the device is enrolled or revoked, or was in the rollout directly before or after a command since its last request.
Shares are monotonic between commands, so those rollouts suffice. Firmware is unchanged. The script now has 1.2 polls for each agent in 48 s, instead of 29.
An index for each device in the archive would also cover new sessions, but needs a write of every row at each command. Asking the table would make the gateway depend on it.

**Cost.** 24 bytes for each session. A device still gets one needless token if its session is new, or if more than 64 rollouts, or rollouts with over 1,024 label shares in all, followed its last request.

**Test.** tests/server/devices/test_stop_tokens.py. Its property is that a device that echoes its tokens never stays in the counts.
