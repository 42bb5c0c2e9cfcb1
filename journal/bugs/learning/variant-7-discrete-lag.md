# variant-7: A lag made a plant with discrete actions look chaotic

Found by the model tester of the `variant` area. The change of core-2 passed for on/off cooling with a time constant of 10 steps.

**Cause.** A second-order response exceeds twice its first steps.

**Fix.** The response must also reach a tenth of the observations' magnitude.

**Test.** tests/coordinator/test_job_update.py::test_smooth_change_of_a_stable_environment_is_detected

**Cost.** None.
