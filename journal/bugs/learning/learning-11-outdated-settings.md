# learning-11: Gradients with outdated settings were applied

Found by the model tester of the `learning` area. After `action_std` went to 1.5 and back, submissions that declared 1.5 were applied.

**Cause.** The gateway ignored the digest whenever the settings were the provisioned ones.

**Fix.** A digest that is neither absent, zero nor current is always refused.

**Test.** tests/coordinator/test_job_update.py::test_outdated_settings_are_refused_after_an_update_back_to_the_provisioned_ones

**Cost.** None.
