# abandon-2: A complete chain of restores by 0.6.0 is refused

Found by a model tester on a live cluster. The error names a quarantine that the restored cluster had released (1 of 2 runs). It is a regression of the fixes of skip-1 and skip-2, which stay because those bugs let excluded devices act.

**Cause.** For a boolean without a time, `_is_superseded` needs the original `head_index`, which a replay can change.

**Attempt, not kept.** Accepting the receipt if the replayed values equal the sequence of all receipts of that property makes the test pass.
But equal sequences prove no order: 0.6.0 replays by version, so it would apply an abandoned cluster's release after the original's later quarantine.
That risk is by reading. In one live history of that kind, 0.6.0 kept the quarantine, so the attempt is shown neither safe nor unsafe.
`--skip-failed-receipts` keeps the restored cluster's value.

**Test.** The expected failure with this ID is in tests/server/test_restored_epochs.py.

**0.8.0** closes this bug: see [restore-from-the-repository](../../decisions/restore-from-the-repository.md).
