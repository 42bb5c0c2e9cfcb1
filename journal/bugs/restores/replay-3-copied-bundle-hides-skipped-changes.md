# replay-3: Skipped changes are not named after the restored `administrator` is copied over their directory

Found by a model tester on a live cluster. The next restore got that directory, exited with 0, and lacked a quarantine, a key, an exclusion and a revocation. The fix of operator-13 was incomplete.

**Cause.** The copy brings the restore's bundle. `_list_skipped_copies` took every directory with the `RestoreRecord` of the skip for a renamed directory of copies.

**Fix.** A bundle is inside a directory of copies, but beside an operator's `receipts`. In the second case, the receipts in the record's `omitted_names` count as originals.
The skip of an abandoned cluster's receipts holds as before.

**Test.** `test_copied_bundle_hides_no_skipped_change` in tests/server/test_restored_epochs.py fails without the fix.
