# stop-5 (0.8.0): `rollout show --wait` followed only the last spelling

A model tester ramped a label with two spellings to 0. The resumed wait exited with 0 while 100 of 100 acted.

**Cause.** The table took each entry for a command.

**Fix.** It joins consecutive entries that only add a spelling. `stop` names their labels and range. See [the decision](../../decisions/wait-for-one-command.md).

**Cost.** If another operator's `rollout set` commits between two spellings, `rollout show --wait` follows only the later ones. `rollout set --wait` is unaffected.

**Test.** tests/server/devices/test_stop_wait.py::test_spellings_of_a_label_are_one_stop, and the property in test_wait_invariant.py
