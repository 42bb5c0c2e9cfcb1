# report-6 (0.8.0): `--json` fails if standard error is closed

A model tester of the fix of user-11 found it with `rollout set 0 --json 2>&-`.

**Cause.** `reserve_standard_output` calls `sys.stderr.fileno()`, and `sys.stderr` is None.

**Fix.** A closed standard error is replaced by the null device. Only skipping the reservation still failed with the oldest allowed dependencies.

**Test.** `test_command_runs_without_standard_error` in tests/cli/test_json_output.py.
