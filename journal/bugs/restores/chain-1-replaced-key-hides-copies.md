# chain-1: A second restore lost the changes made under a replaced server key

Found by a model tester. A restore with `--replace-server-key` took the original's path, revoked a device and was renamed. A second restore of that backup
exited with 0 and undid the revocation.

**Cause.** The user's copies are stored by server key, and the backup does not know the new key.

**Fix.** A restore's own receipt is stored under the old key and names the new one. With `--replace-server-key`, a restore applies the passed receipts of those keys, and names the other copies.
Without it, the replaced key would return, so the restore fails and names the changes.

**Test.** tests/server/test_restored_epochs.py::test_changes_under_a_replaced_server_key_survive_the_loss_of_their_directory, and the tester's script.

**Cost.** A restore reads the user's copies once more for each replaced key.
