# tools-6: Submissions sent during a quarantine were applied after the release

Found by the model tester of the `tools` area. A release before the device's slot let two of them into versions.

**Cause.** The quarantine was read only at the slot.

**Fix.** The gateway discards the gradients on arrival.

**Test.** tests/coordinator/test_device_changes.py

**Cost.** None.
