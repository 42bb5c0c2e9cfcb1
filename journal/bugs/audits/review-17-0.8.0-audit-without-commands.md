# review-17 (0.8.0): The audit could pass without checking the operator's commands

A model reviewer found it in the code. A stop that was acknowledged but never committed would have passed.

**Cause.** `--commands-path` was optional, and no promise about commands was required.

**Fix.** The audit needs that option or `--no-commands`, and fails if the file has no change.
It also accepted a row in an unsampled slot. It now recomputes each row's sample key, and compares it with the threshold that the previous round committed. No entry has the thresholds of round 0, so it does not check that round's sample.

**Cost.** None.

**Test.** `test_audit_passes_only_with_commands_or_an_explicit_option` in tests/faults/audit/test_audit_operations.py, and `test_row_in_an_unsampled_slot_is_found` in test_audit_checker.py beside it.
