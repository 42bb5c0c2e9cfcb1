# recheck-2: An update by a command of 0.6.0 made a stored job trust its model

Found by the model tester of the `recheck` area. The gain fell from 0.909 to -0.138 within 10 rounds.

**Cause.** Only the new command inherited `is_exact`, and the replica gave an omitted key the new default.

**Fix.** The replica inherits it too.

**Test.** tests/coordinator/test_job_update.py::test_upload_without_is_exact_keeps_the_committed_value

**Cost.** None.
