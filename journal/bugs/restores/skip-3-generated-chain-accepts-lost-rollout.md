# skip-3: The generated chain accepted a bundle without rollout receipts

Found by a model tester, with a mutant of `save_receipts` that omits every rollout receipt. `test_generated_chain_of_restores_loses_no_change[SEED-False-True]` detected it before 42fa6a5, and not after 01e4584.

**Cause.** The test accepted any refusal that named only "the rollout change", and ignored failures without "cannot apply".

**Fix.** Every failure of the refusal must name a rollout receipt that an earlier successful restore without `--receipts` omitted.
The test takes those names from the result of `collect_receipts`, so they do not depend on that restore's bundle.
Only "has later receipts" may accompany such a failure, because the same omitted copies cause it: rejecting it failed seed 5 without a mutant.

**Measured** on seeds 0, 1, 2 and 5. The rollout mutant fails seeds 0 and 2, and the quarantine mutant 2 and 5. The revocation mutant passes; before 42fa6a5 it failed only seed 5, which also failed without a mutant.
