# abandon-1: A replayed receipt of 0.6.0 hides a later change that the restore lacked (open)

Found by a model tester on a live cluster. A restore omitted a second account's key rotation and quarantine. The next restore, with every directory, exited with 0 and still lacked both.

**Cause.** A receipt without `unix_time` is replayed with the time of its successor or of the restore, which `_is_superseded` takes for real.

**Fix to try.** Let a replayed entry supersede a receipt only if a receipt for the same property has its time.

**Test.** The expected failure with this ID is in tests/server/test_restored_epochs.py.
