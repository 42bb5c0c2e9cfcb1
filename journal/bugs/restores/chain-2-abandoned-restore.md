# chain-2: An abandoned restore's receipts overwrote newer changes

Found by a model tester, as a regression of 5f3ddc3. A restored cluster took the original's path and rotated a key. The original came back and rotated it twice.
The restore of a new backup gave the device the replaced key. A test cluster without `--allow-running-original` had the same effect.

**Cause.** Epochs were ordered by version alone, and the copies of a path were applied even if the original was there again.

**Fix.** An epoch is abandoned if the backup or an earlier epoch's receipt is later than its restore, or if only the copies have it while the original is at that path.
Its receipts are not applied, and the restore names each change that the result lacks and that no operator repeated. The restore's receipt has the latest time that
it read, so that a replica's clock that was ahead does not count as such evidence.

**Test.** tests/server/test_restored_epochs.py::test_changes_of_an_abandoned_restore_are_named_and_not_applied, the three tests after it, and the tester's script.

**Cost.** After a failback, each restore fails until the changes are repeated or their copies deleted.

**Open.** Since [epoch-4](epoch-4-abandoned-restore-clock-ahead.md), a deleted test cluster's changes are named. One that is still at the original's path looks like a production cluster
that was restored there, whose changes must apply. Only `--allow-running-original` tells them apart. See tests/known_issues/test_unrecorded_restore_evidence.py.
