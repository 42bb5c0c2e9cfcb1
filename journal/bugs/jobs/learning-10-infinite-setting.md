# learning-10: An infinite setting made a cluster unusable

Found by the model tester of the `learning` area. All replicas were `degraded`.

**Cause.** That of [operator-15](operator-15-infinite-setting.md).

**Fix.** The same.

**Test.** tests/coordinator/test_job_update.py::test_infinite_setting_is_refused

**Cost.** None.
