# operator-14: The first update after an upgrade reported changed code

Found by the model tester of the `operator` area. A `[learning]` update of a 0.5.0 building job made all gradients stale.

**Cause.** The migration removes that job's probe, and one missing probe counted as a change.

**Fix.** A building job's missing probe is no change.

**Test.** tests/coordinator/test_job_update.py::test_probe_that_a_migration_removed_is_no_change_of_code

**Cost.** None.
