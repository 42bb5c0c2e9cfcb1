# report-6 (0.8.0): `--json` fails if standard error is closed

A model tester of the fix of user-11 found it with `rollout set 0 --json 2>&-`.

**Cause.** `reserve_standard_output` calls `sys.stderr.fileno()`, and `sys.stderr` is None.

**Open.** No fix was attempted. The fix to try is to use the null device then.

**Test.** An expected failure in tests/known_issues/test_operator_commands.py.
