# copies-2: A restore applies the changes of a clone that ran at the original's path

Found by a model tester. Open. The original was moved away, and a cold copy ran at its path and was deleted. The original returned and was later lost. The restore exited with 0 and had the clone's revocation, key and quarantine.

**Cause.** If the directory that took the backup is missing, a restore applies the copies of that path in the backup's epoch.

**Why it is open.** Compare two histories after one backup:

1. The original revokes a device, and its directory is lost. The restore must apply the revocation.
2. A cold copy at the same path revokes that device, and both directories are lost. The restore must not apply it.

The clone has the original's keys, cluster ID, log and path. So both histories leave the same backup and the same copies, and a restore gives both the same result.
Refusing both would fail every restore without `--receipts` after the loss of that directory. Two receipts at one index do not show a clone, because a write that changes nothing also has a receipt.

**Test.** tests/known_issues/test_unrecorded_restore_evidence.py::test_restore_ignores_a_deleted_clone_that_had_the_path_of_the_original, a strict expected failure.

**Review for 0.9.0: no fix is possible for a clone with the store's credentials.** Since 0.8.0 a restore reads the repository, and what remains is that such a clone fences the original if it writes first.
The store sees the same requests from a clone as from the original after a move to other machines, which must work. A machine's identity would refuse that move too, and a cloned image has the same one.
No confirmed change is lost: the repository has every change that the original confirmed before the fence, and the original confirms none afterwards. A second cluster with all secrets is not a crash, and so is outside the brief's model.
