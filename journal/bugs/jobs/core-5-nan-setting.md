# core-5: A NaN in the job made every archive look damaged

Found by the model tester of the `core` area. After an update with `inputs.action_std = nan` through the Python API, all three replicas set
their archives aside. It is an instance of recorded-17.

**Cause.** Nothing checked that value, and the verification compared states with `==`.

**Fix.** The replica refuses an `action_std` that is not the scenario's. The verification compares encoded states, so such an archive of
0.6.0 opens.

**Test.** tests/coordinator/test_job_update.py::test_nan_exploration_is_refused_and_a_stored_one_is_no_damage

**Cost.** None.
