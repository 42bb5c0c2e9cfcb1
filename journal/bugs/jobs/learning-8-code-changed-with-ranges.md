# learning-8: Gradients of old code were kept if the ranges changed too

Found by the model tester of the `learning` area. All 10 gradients of the old reward were applied.

**Cause.** A change of the simulator counted as explaining a different probe, and also as neutral for gradients.

**Fix.** For such a change, the probe's fleet and evaluation populations are compared.

**Test.** tests/coordinator/test_job_update.py::test_changed_code_is_found_beside_a_change_of_the_simulator

**Cost.** None.
