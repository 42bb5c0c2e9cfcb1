# restore-3: An abandoned enrolment undid a correction

Found by the model tester of the `restore` area. 100 excluded devices acted after a delayed request arrived.

**Cause.** The correction changed nothing, so it left no entry with which the request could conflict.

**Fix.** Every enrolment commits an entry, which lists the IDs of its unchanged devices. Release 0.6.0 ignores that field.

**Test.** tests/server/test_operator_writes.py::test_abandoned_enrolment_does_not_undo_a_correction_that_changed_nothing

**Cost.** 9 bytes of log for each unchanged device.
