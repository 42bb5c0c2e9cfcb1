# copies-2: A restore applies the changes of a clone that ran at the original's path

Found by a model tester. Open. The original was moved away, and a cold copy ran at its path and was deleted. The original returned and was later lost. The restore exited with 0 and had the clone's revocation, key and quarantine.

**Cause.** If the directory that took the backup is missing, a restore applies the copies of that path in the backup's epoch.

**Why it is open.** Compare two histories after one backup:

1. The original revokes a device, and its directory is lost. The restore must apply the revocation.
2. A cold copy at the same path revokes that device, and both directories are lost. The restore must not apply it.

The clone has the original's keys, cluster ID, log and path. So both histories leave the same backup and the same copies, and a restore gives both the same result.
Refusing both would fail every restore without `--receipts` after the loss of that directory. Two receipts at one index do not show a clone, because a write that changes nothing also has a receipt.

**Test.** None shows what remains, because the store cannot tell the clone from the original. The earlier expected-failure test no longer exists. The history `clone` in tests/deployment/restore/test_histories.py covers the case in which the original writes first.

**Review for 0.9.0: no fix is possible for a clone with the store's credentials.** Since 0.8.0 a restore reads the repository, and what remains is that such a clone fences the original if it writes first.
The store sees the same requests from a clone as from the original after a move to other machines, which must work. A machine's identity would refuse that move too, and a cloned image has the same one.
No confirmed command is lost: the repository has every command that the original confirmed before the fence, and the original confirms none afterwards.
That covers only commands, as a model tester noted. No round waits for an upload, so the repository can lack the original's last versions, and submissions for which devices got `APPLIED`.
A second cluster with all secrets is not a crash, and so is outside the brief's model.
