# reports-9: A restore changed the savings report

Found by the model tester of the `reports` area. Devices counted as acting from before their enrolment.

**Cause.** Enrolments were replayed first, with the time of the restore, and rollouts afterwards, with their own times.

**Fix.** Receipts hold their entry's time, and one loop replays them in order.

**Test.** tests/server/test_receipts.py::test_repeated_changes_keep_their_order_and_times

**Cost.** An enrolment's receipt of 0.6.0 has no time, and takes that of the next receipt.
