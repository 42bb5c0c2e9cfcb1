# second-3 (0.8.0): A wait after a revocation of several pages can fail although its share has stopped

A model tester found it in the fix of second-2: with 208 of 210 stopped, `rollout show --wait` printed "10 of 12" and exited with 1.

**Cause.** The log does not say which revocations are one command, so earlier pages count only against the wait.

**Fix.** The entries of one command share the first 8 bytes of their `commit_id`. See [the decision](../../decisions/wait-for-one-command.md#which-entries).

**Test.** tests/server/devices/test_stop_wait.py::test_wait_counts_the_acknowledgements_of_every_page, and tests/server/test_selections.py::test_entries_share_a_command_id_only_within_one_command
