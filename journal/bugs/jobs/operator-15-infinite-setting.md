# operator-15: An infinite setting made a cluster unusable

Found by the model tester of the `operator` area. With `step_decay_versions = inf`, no replica or command could read the job.

**Cause.** JSON stored infinity as null.

**Fix.** Capturing a job refuses any number that is not finite, also in the environment's options. A stored null for this setting opens as
the largest float.

**Test.** tests/coordinator/test_job_update.py::test_infinite_setting_is_refused

**Cost.** None.
