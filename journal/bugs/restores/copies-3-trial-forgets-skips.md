# copies-3: A revocation that a trial had skipped returned

Found by a model tester. A restore with `--allow-running-original` skipped a revocation, and was backed up and deleted. The restore of that backup exited with 0 and revoked the device.

**Cause.** A trial wrote no `RestoreRecord`, so its `skipped_names` were lost.

**Fix.** A trial with skipped receipts writes a record with `is_trial`, in its bundle and among the user's copies. A restore ignores that record, and so its stop, unless the backup continues the trial.

**Test.** tests/server/test_receipt_copies.py::test_revocation_that_a_trial_skipped_does_not_return_with_its_backup, and the tester's script.

**Cost.** The record has one more optional field.
