# repeat-4: A second restore lost the receipts that the first had applied

Found by a model tester. After `mv fleetgrad-cluster old/`, a restore with `--receipts` took the original's path. A second one without
`--receipts` exited with 0, and undid a revocation and a key rotation.

**Cause.** The fix of pilot-1 searches only paths of equal depth.

**Fix.** A restore saves the receipts that follow its backup in the new `administrator` directory. A later restore applies those that it finds
at the path that took its backup. We did not require the backup's own receipt there, since that would refuse the second restore of a lost machine's backup.

**Test.** tests/server/test_receipts.py::test_second_restore_keeps_the_receipts_that_the_first_one_applied. The tester's script passes.

**Cost.** One more file, `administrator/replayed-receipts-*`.
