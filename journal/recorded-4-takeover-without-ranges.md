# recorded-4: the rollback missed a takeover without ranges

**Found by** the project's earlier audit: 70% `negated_reward` ended below the thermostat, on a deliberately wrong simulator.

**Cause.** An untrusted simulator neither corrects the fleet nor sees a decline within its wide tolerance.

**Fix, test and cost** are those of [recorded-1](recorded-1-margin-without-ranges.md): the audit's job is now refused by default, and Gymnasium jobs get trusted steps.
Under that attack, `cartpole.toml` on seed 44 now ends at 500 with no rollback. Before, it ended at 79, paused after two.

**Left.** A job with `requires_margin = false`, or a stored one of that kind, has the same check as before.
In the expected failure in `tests/known_issues/test_learning.py`, 70% adversaries take the gain from 0.98 to -0.13 with no rollback, since the simulator prefers that policy.
