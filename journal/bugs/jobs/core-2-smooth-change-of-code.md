# core-2: The check of the environment's code passed a smooth change

Found by the model tester of the `core` area. Four times the solar gain doubled the probe's cost, and all replicas went on training. This
settles the suspicion recorded-23.

**Cause.** After step 16, an error passed if it was under 100 times the previous one, as in a chaotic system.

**Fix.** That allowance applies only if a change of the first action grows over an episode. Environments in which it does grow keep the old
rule, so a smooth change of one is still missed.

**Test.** tests/coordinator/test_job_update.py::test_smooth_change_of_a_stable_environment_is_detected

**Cost.** Two more probes of one population when a job is captured.
