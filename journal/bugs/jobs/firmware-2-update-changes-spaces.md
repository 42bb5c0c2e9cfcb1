# firmware-2: An update swapped observations, and rewrote old versions' exports

Found by the model tester of the `firmware` area. Renaming a key of a `Dict` swapped two inputs. After an update of the action bounds,
version 0's export stated the new bounds.

**Cause.** Flattened observations have only numbers as names, and every export used the current job.

**Fix.** The job records the keys, and an update cannot change them. A job of 0.6.0 gets them with its first update. An export uses its
version's job. Refusing other action bounds was tried and undone: an existing test shows that such an update is intended.

**Test.** tests/coordinator/test_job_update.py::test_update_refuses_other_observation_keys and test_export_states_the_job_of_its_version

**Cost.** None.
