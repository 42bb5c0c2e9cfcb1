# load-1: `rollout set` logged a traceback instead of its record

Found by the model tester of the `load` area, in 22 of 22 commands. It was a regression from the fix of reading-4.

**Cause.** The write's result had gained the rollout, which JSON cannot encode.

**Fix.** The record omits the rollout, which also holds the key of the groups.

**Test.** tests/server/test_commands.py::test_rollout_change_is_logged_without_its_key

**Cost.** None.
