# manual-6: a copy of a positive share hides an exclusion from a second restore

**Found by** a model tester of the manual, in one run with a passing control. Release 0.6.0 was not run.

**How it showed.** A backup excluded `vendor=acme`. Its first restore lacked the receipt of a later exclusion of `vendor=acme,region=north,type=hospital`.
An operator then set a share of 1 for `vendor=acme,region=north`, and for `type=hospital`. A second restore with every receipt reported no failure but
dropped the later exclusion, so the hospital acted. Without the command for `type=hospital`, it stayed excluded.

**Cause.** `rollout._intersect_shares` creates a positive share with all three labels, which no command named. `_Replayer._set_rollout` in
`receipt_replay.py` includes it in `seen_labels`, as if an operator had ended the exclusion.

**Fix.** A rollout's receipt records its command's labels, and only those end an exclusion. For a receipt of 0.6.0, a positive share counts if it is new and
no other positive share has a subset of its labels, which is false for each copy. In doubt, the exclusion stays.

**Test.** tests/server/test_restored_epochs.py::test_second_restore_keeps_an_exclusion_that_no_command_ended, in both formats. The case also passes on the real programs.

**Cost.** One more field in a receipt.
