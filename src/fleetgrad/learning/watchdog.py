"""Suspends the history and correlation filters if the policy gets worse while they exclude a group.

Gradients cannot tell a coalition from honest buildings that the policy hurts. The consequence can: excluding
a coalition does not lower the simulator's return, and excluding those buildings hurts them more every round.
"""

from collections.abc import Callable

import numpy as np

from fleetgrad.arrays import FloatArray

_MIN_EXCLUDED_FRACTION = 0.04
_INTERVAL_ROUNDS = 4
_MAX_SUSPENDED_ROUNDS = 120
"""Without a new best return. The hurt buildings look like a coalition until the policy has recovered."""
_MIN_LOSS = 0.04
"""In standard deviations of the episodes' returns. A wrong simulator loses a little as the fleet gains."""
_STANDARD_ERROR_COUNT = 2


def _has_fallen(best_returns: FloatArray, returns: FloatArray) -> bool:
    losses = best_returns - returns
    standard_error = losses.std() / len(losses) ** 0.5
    return bool(losses.mean() > max(_MIN_LOSS * best_returns.std(), _STANDARD_ERROR_COUNT * standard_error))


class ExclusionWatchdog:
    """Each fall of the return reverses the decision, so a wrong suspension costs one such fall."""

    def __init__(self) -> None:
        self.is_suspended = False
        self._best_returns: FloatArray | None = None
        self._round_count = 0

    def reset_baseline(self) -> None:
        """Call when the policy changed by another cause than this learner's step, such as a rollback."""
        self._best_returns = None

    def check_round(self, excluded_fraction: float, measure_returns: Callable[[], FloatArray]) -> None:
        """`measure_returns` runs the same simulator episodes each time, under the current policy.

        `excluded_fraction` is the share of the last round's weight that the filters removed, or would have.
        """
        self._round_count += 1
        if self.is_suspended and self._round_count > _MAX_SUSPENDED_ROUNDS:
            self.is_suspended, self._best_returns = False, None
        if excluded_fraction < _MIN_EXCLUDED_FRACTION / 4 and not self.is_suspended:
            self._best_returns = None  # a loss before the next exclusion is not its consequence
        if self._round_count % _INTERVAL_ROUNDS or excluded_fraction < _MIN_EXCLUDED_FRACTION:
            return
        best_returns, returns = self._best_returns, measure_returns()
        if not np.isfinite(returns).all():  # as a baseline, NaN would fail every later comparison
            return
        if best_returns is not None and _has_fallen(best_returns, returns):
            self.is_suspended, self._best_returns, self._round_count = not self.is_suspended, returns, 0
        elif best_returns is None or returns.mean() > best_returns.mean():
            self._best_returns, self._round_count = returns, 0
