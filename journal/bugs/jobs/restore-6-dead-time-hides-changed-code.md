# restore-6: A dead time made a stable plant look chaotic

Found by the model tester of the `restore` area. With a delay of three steps, the change of core-2 passed again.

**Cause.** The growth was measured against the first three steps, whose error was 0.

**Fix.** Continuous actions compare the response with the size of the perturbation. Discrete ones start at the first response.

**Test.** tests/coordinator/test_job_update.py::test_smooth_change_of_a_stable_environment_is_detected

**Cost.** None.
