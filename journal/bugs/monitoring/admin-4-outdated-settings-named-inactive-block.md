# admin-4: `agents outcomes` named `inactive_block` for outdated settings

Found by a model tester, after a reward update on a policy with one block.

**Cause.** The gateway empties the gradients of such a submission, and the diagnosis took every empty gradient for a missing block.

**Fix.** The candidate is marked, and its rule is `outdated_settings`.

**Test.** `test_firmware_without_settings_follows_the_policy_and_trains_only_the_provisioned_job` in `tests/agent/test_settings.py`.

**Cost.** One byte per candidate between the gateway and the learner.
