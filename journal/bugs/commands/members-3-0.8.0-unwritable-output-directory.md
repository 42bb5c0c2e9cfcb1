# members-3 (0.8.0): With an unwritable output directory, a device's own key is committed before the error

A model tester of the fix of tools-4 found it on a read-only mount. `agents rotate-key` exited with 1, and had replaced the key.

**Cause.** `check_files` only reads, and such files are written after the commit.

**Open.** No fix was attempted. The fix to try is to write a temporary file first, and to say after any later failure that the keys are enrolled.

**Test.** An expected failure in tests/known_issues/test_operator_commands.py.
