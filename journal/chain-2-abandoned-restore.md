# chain-2: An abandoned restore's receipts overwrote newer changes

Found by a model tester, as a regression of 5f3ddc3. A restored cluster took the original's path and rotated a key. The original came back and rotated it twice.
The restore of a new backup gave the device the replaced key. A test cluster without `--allow-running-original` had the same effect.

**Cause.** Epochs were ordered by version alone, and the copies of a path were applied even if the original was there again.

**Fix.** An epoch is abandoned if the backup or an earlier epoch's receipt is later than its restore, or if only the copies have it while the original is at that path.
Its receipts are not applied, and the restore names each change that the result lacks and that no operator repeated. The restore's receipt has the latest time that
it read, so that a replica's clock that was ahead does not count as such evidence.

**Test.** tests/server/test_restored_epochs.py::test_changes_of_an_abandoned_restore_are_named_and_not_applied, the three tests after it, and the tester's script.

**Cost.** After a failback, each restore fails until the changes are repeated or their copies deleted.

**Open.** If the original never runs or returns again, a deleted test cluster at its path leaves the same files as a lost production cluster, whose changes must apply
([repeat-5](repeat-5-renamed-restored-cluster.md)). Only `--allow-running-original` tells them apart. See tests/known_issues/test_unrecorded_restore_evidence.py.
By reading: if a restore skips such a revocation at another path and its result is then moved to the test's path, the restore of its backups applies the revocation.
