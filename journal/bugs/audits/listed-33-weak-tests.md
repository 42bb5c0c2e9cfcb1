# listed-33 and others (0.8.0): Tests that are weak, unreviewed, skipped or sensitive to load

Models found these by comparing the tests of 0.7.0 and 0.8.0. They are open, and no fix was attempted.

| ID | Fault | Fix to try |
|---|---|---|
| listed-28, listed-29, listed-38 | The rolling upgrade with a new repository, the fault `load/-5` and a test of the filter have failed on loaded machines | Repeat them under load, and wait on conditions |
| listed-33, listed-34 | 261 tests of 0.7.0 are gone and 181 changed, partly without a review. Four live tests fail with pacing forced on | Review them, and run a suite with pacing |
| listed-35, review-15 | No passing test requires a rollback after an attack, and one threshold was chosen after a failing seed | Use fresh seeds |
| listed-36, review-18 | The return check's limits are looser than in 0.7.0, and several cases of membership, clocks and counts have weaker successors | Keep the original limits as expected failures |
| listed-37, review-16 | The audit and the live faults cover no restore, label, membership, pruning or damage to the index of decisions | Add them to the schedule and the catalog |
| review-17 | The audit does not model sampling, so it accepts a row in an unsampled slot | Recompute the sample |
| recorded-30 | Two expected failures are not strict. Skips [now fail in CI](../../decisions/skipped-tests.md) | Make their triggers deterministic |
