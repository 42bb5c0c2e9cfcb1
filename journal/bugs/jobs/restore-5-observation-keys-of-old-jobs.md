# restore-5: A job of 0.6.0 still accepted swapped observations

Found by the model tester of the `restore` area. The fix of firmware-2 compared only stored keys.

**Cause.** Such a job has none.

**Fix.** The command takes them from the committed options. The tester also reported that a rollback after new action bounds exports those
bounds. That is unchanged: the new version belongs to the new job.

**Test.** tests/coordinator/test_job_update.py::test_observation_keys_are_compared_for_a_job_that_stored_none

**Cost.** None.
