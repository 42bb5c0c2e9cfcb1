# manual-6: a copy of a positive share hides an exclusion from a second restore (open)

**Found by** a model tester of the manual, in one run with a passing control. Release 0.6.0 was not run.

**How it showed.** A backup excluded `vendor=acme`. Its first restore lacked the receipt of a later exclusion of `vendor=acme,region=north,type=hospital`.
An operator then set a share of 1 for `vendor=acme,region=north`, and for `type=hospital`. A second restore with every receipt reported no failure but
dropped the later exclusion, so the hospital acted. Without the command for `type=hospital`, it stayed excluded.

**Cause.** `rollout._intersect_shares` creates a positive share with all three labels, which no command named. `_Replayer._set_rollout` in
`receipt_replay.py` includes it in `seen_labels`, as if an operator had ended the exclusion.

**Fix.** None was attempted, for lack of time. The option to try is to record the command's own labels in its receipt, and to count only those.
Existing receipts lack that field and need a rule of their own.

**Test.** `tests/known_issues/test_share_copy_hides_exclusion.py`: a strict expected failure, and a passing control without the copy.

**Cost.** None; the product is unchanged.
