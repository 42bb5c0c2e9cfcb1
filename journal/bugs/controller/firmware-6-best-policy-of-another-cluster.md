# firmware-6: Another cluster's best policy acts

Found by the model tester of the `firmware` area. After provisioning for a new cluster with the same spec, the device kept running the old
cluster's weights, and reported `LATEST_VERSION`.

**Cause.** `best-policy` had only the spec's fingerprint and a version number.

**Fix.** It also has the server key, and `_check_version` discards it if the latest policy has another. An older file gets the key from the
agent's `policy` file, once, when the controller is constructed. The manual's loop does that before the agent can replace the file. A device
that 0.6.0 already ran against the second cluster has no trace of the first one's key.

**Test.** `test_best_version_acts_only_for_its_own_cluster` in tests/agent/test_building_controller.py.

**Cost.** A controller that does not share its state directory with the agent forgets its best version once, at the upgrade.
