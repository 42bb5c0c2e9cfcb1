# stop-5 (0.8.0): `rollout show --wait` followed only the last spelling

A model tester ramped a label with two spellings to 0. The resumed wait exited with 0 while 100 of 100 acted.

**Cause.** The table took each entry for a command.

**Fix.** The entries of one command share an ID, and `stop` names their labels and range. See [the decision](../../decisions/wait-for-one-command.md#which-entries).
The first fix joined consecutive entries, and so failed if another operator's `rollout set` committed between two spellings.

**Test.** `test_spellings_of_a_label_are_one_stop` and `test_other_command_between_two_spellings_does_not_split_their_ramp` in tests/server/devices/test_stop_wait.py, and the property in test_wait_invariant.py
