# abandon-3: A deleted first attempt makes a restore refuse a kept receipt of 0.6.0 (open)

Found by a model tester on a live cluster. It is a regression of the fixes of skip-1 and skip-2, which stay because those bugs let excluded devices act.

**Cause.** `_find_unordered_changes` reads only the bundles up to the next epoch, which is the deleted attempt.

**Fix to try.** Read the bundles up to the first later epoch that sets the property.

**Test.** The expected failure with this ID is in tests/server/test_restored_epochs.py.
