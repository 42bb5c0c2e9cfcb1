# recorded-4: the rollback missed a takeover without ranges

**Found by** the project's earlier audit: 70% `negated_reward` ended below the thermostat, on a deliberately wrong simulator.

**Cause.** An untrusted simulator neither corrects the fleet nor sees a decline within its wide tolerance.

**Fix, test and cost** are those of [recorded-1](recorded-1-margin-without-ranges.md): the audit's job is now refused by default, and Gymnasium jobs get trusted steps.
Under that attack, `cartpole.toml` on seed 44 now ends at 500 with no rollback. Before, it ended at 79, paused after two.

**Left.** A job with `requires_margin = false`, or a stored one of that kind, has the same check as before.
In the expected failure in `tests/known_issues/test_learning.py`, 70% adversaries take the gain from 0.98 to -0.13 with no rollback, since the simulator prefers that policy.

**No fix is possible without false rollbacks.** The learner sees only its simulator and the rows. Suppose that the true reward of those 70% changes its sign, and that all are honest.
The rows are then equal, bit for bit, and the same 40 steps raise the fleet's return. A rule that rolls the takeover back also rolls this fleet back, which is [recorded-6](recorded-6-false-rollbacks.md).
`tests/learning/test_untrusted_check.py` runs both fleets. Only a simulator that covers the fleet separates them, which is why the defaults require one.
