# manual-6 (open)

Found by a model tester on a live cluster. If a restore lacked an exclusion's receipt, a later one can lose it although it has the receipt.

**Cause, by reading.** `seen_labels` includes the copies that `_intersect_shares` creates.

**Fix and test.** None yet.
