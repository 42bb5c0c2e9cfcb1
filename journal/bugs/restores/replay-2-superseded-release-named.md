# replay-2: A restore names a release that a later command superseded

Found by a model tester on a live cluster. A restored cluster lacked the end of a quarantine and of an exclusion, and set both again.
Two restores later, both ends were named. It is a regression of the fix of abandon-1.

**Cause.** `_is_replaced_after` used only the first of consecutive entries with the same value, because a change of labels repeats the key.

**Fix.** It also uses each quarantine, and each exclusion that its receipt's `rollout_labels` names.

**Test.** `test_missed_end_is_superseded_by_a_replayed_repetition` in tests/server/test_restored_epochs.py fails without the fix.

**Cost.** Without the receipt of the repeated exclusion, or with one of 0.6.0, the end is still named.
