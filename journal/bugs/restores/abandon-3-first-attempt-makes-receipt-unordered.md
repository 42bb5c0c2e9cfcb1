# abandon-3: A deleted first attempt makes a restore refuse a kept receipt of 0.6.0

Found by a model tester on a live cluster. It is a regression of the fixes of skip-1 and skip-2, which stay because those bugs let excluded devices act.

**Cause.** `_find_unordered_changes` reads only the bundles up to the next epoch, which is the deleted attempt.

**Fix.** It reads the bundles up to the first later epoch with a receipt of the same kind and device. Such a bundle proves that the receipt preceded the change that replaced it, so no order is guessed.

**Tests.** `test_first_attempt_does_not_make_a_kept_receipt_unordered` in tests/server/test_restored_epochs.py fails without the fix.
`test_bundle_after_the_replacing_epoch_does_not_order_a_receipt` keeps the refusal where the order is unknown.
On a live cluster, the tester's history is restored with the release, and refused without the fix (one run).
