# exchange-2: A kill after a second upgrade made the outdated `control-state` valid again

Found by a model tester on a live cluster, as a remainder of actor-1. After a firmware rollback, a second upgrade and a kill during the first call, a cooling override became a heating override.

**Cause.** The outdated file was only ignored, while the latest day had the format of 0.6.0. A call can save that day in the new format before it saves `control-state`.

**Fix.** The controller deletes the outdated file when it reads it. All 8 cases of the tester's script pass.

**Test.** `test_interrupted_call_after_a_second_upgrade_does_not_restore_the_outdated_state` in tests/agent/test_controller_state.py.
