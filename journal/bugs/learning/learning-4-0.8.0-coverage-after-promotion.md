# learning-4 (0.8.0): after a promotion, coverage claimed the full margin

**Found by** a model tester. After `rollout promote`, `training coverage` printed `covered` while the committed correction was 1.

**Cause.** The command read the correction from the diagnostics of the latest version's entry, which only a round has.

**Fix.** The report is a function of the committed optimizer state alone. An operator's rollback empties that state, so a job with ranges then reports `unknown`.

**Cost.** None.

**Test.** `test_coverage_follows_the_committed_state_of_a_version_without_diagnostics`. The tester's live script now prints `model_error` after the promotion.
