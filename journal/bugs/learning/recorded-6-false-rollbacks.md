# recorded-6: honest training rolled itself back

**Found by** the project's earlier work on long lags: `cartpole.toml` with links of 150 to 400 s rolled back and paused.

**Cause.** Without trusted steps, only stale gradients moved the policy.

**Fix, test and cost** are those of [recorded-1](recorded-1-margin-without-ranges.md). These are honest runs of 1.5 hours on seeds 41 to 43:

| | Final returns | Rollbacks | CPU seconds |
|---|---|---|---|
| Before | 364, 182, 93 | 0, 1, 1 | 37 to 54 |
| After | 500, 500, 500 | 0, 0, 0 | 355 to 413 |

**Left.** A wrong simulator can still roll back falsely, in a job with `requires_margin = false` or a stored one of that kind.
In the expected failure in `tests/known_issues/test_learning.py`, the simulator's best action is a fifth of the fleet's, and every ninth round is a rollback.

**A further attempt** was to skip the rollback if few rows ask for the simulator's repair. At the 12 false rollbacks of three seeds, 20% to 57% of the rows agreed with the simulator.
At the rollbacks of three 70% takeovers, 30% did. No threshold separates them, so it was not built. [Earlier rules](../../decisions/automatic-rollback.md) failed too.

No rule avoids both these rollbacks and missed takeovers: see [recorded-4](recorded-4-takeover-without-ranges.md).
