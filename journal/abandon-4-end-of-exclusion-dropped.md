# abandon-4: A brief return of the original drops the restored cluster's end of an exclusion (open)

Found by a model tester on a live cluster. The next restore exits with 0, and the devices stay excluded. It is a regression of the fixes of skip-1 and skip-2, which stay because those bugs let excluded devices act.

**Cause.** An abandoned epoch is checked by `find_lost_changes`, which ignores an ended exclusion.

**Fix to try.** Also name such a share, unless the original excluded the label later.

**Test.** The expected failure with this ID is in tests/server/test_restored_epochs.py.
