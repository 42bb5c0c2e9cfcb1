# abandon-2: A complete chain of restores by 0.6.0 is refused (open)

Found by a model tester on a live cluster. The error names a quarantine that the restored cluster had released (1 of 2 runs). It is a regression of the fixes of skip-1 and skip-2, which stay because those bugs let excluded devices act.

**Cause.** For a boolean without a time, `_is_superseded` needs the original `head_index`, which a replay can change.

**Fix to try.** Accept the receipt if the replayed values equal the sequence of all receipts of that property.

**Test.** The expected failure with this ID is in tests/server/test_restored_epochs.py.
