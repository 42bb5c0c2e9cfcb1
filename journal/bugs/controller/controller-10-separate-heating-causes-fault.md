# controller-10: Separate heating causes `IMPLAUSIBLE_MODEL` in a job that only cools

Found by the model tester of the `controller` area. A healthy building had the fault on 13 of 28 spring days.

**Cause.** Only homes left their cold days out of the fit.

**Fix.** The controller's log marks these days whenever the model has no heating. The next day counts as the log's first, because the
unheated model ends such a day far too cold. Nine runs of a two-node house (three weathers, three nameplates, 150 days) had 18 days with a
fault before, and none after.

**Test.** `test_separate_heating_is_no_fault_in_a_job_that_only_cools` in tests/agent/test_controller_faults.py.

**Cost.** In such a job, a stuck sensor or actuator is not found on cold days.
