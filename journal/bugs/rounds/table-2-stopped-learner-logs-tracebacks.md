# table-2: a stopped learner logged "cannot schedule new futures after shutdown"

**Found by.** A model developer, in the logs of a benchmark.

**Cause.** The step's thread outlives the event loop. At exit, Python's thread pools refuse work, and the running preparation logged that as its failure.

**Fix.** The learner closes its `StepWorker`, which then logs no exception. The refusal still ends the call early, so the exit does not wait for a whole step.

**Test.** `test_preparation_that_the_exit_aborts_logs_no_failure` in tests/server/test_learner_service.py. It fails without the fix.
