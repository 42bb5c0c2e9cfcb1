# listed-32 (0.8.0): The audit falsely reported `one_row_per_window` after a quarantine

A model saw it in that release's audit, and another confirmed the cause in the code.

**Cause.** A submission that arrives during a quarantine is `FILTERED` without being a row, even if its round follows the release. The audit exempted only agents that were still quarantined.

**Fix.** It also exempts a `FILTERED` record whose base version does not follow the release.

**Cost.** A manifest does not say which rule refused a submission, so a real filtered row with such a base version is not counted. Applied and superseded rows always are.

**Test.** `test_refusals_after_a_release_are_no_rows` in tests/faults/audit/test_audit_operations.py.
