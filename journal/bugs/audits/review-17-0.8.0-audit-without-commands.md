# review-17 (0.8.0): The audit could pass without checking the operator's commands

A model reviewer found it in the code. A stop that was acknowledged but never committed would have passed.

**Cause.** `--commands-path` was optional, and no promise about commands was required.

**Fix.** The audit needs that option or `--no-commands`, and fails if the file has no change. It still does not model sampling.

**Cost.** None.

**Test.** `test_audit_passes_only_with_commands_or_an_explicit_option` in tests/faults/audit/test_audit_operations.py.
