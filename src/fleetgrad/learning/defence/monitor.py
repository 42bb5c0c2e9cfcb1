"""Notices a loss of return on the learner's simulator, which adversaries do not control."""

from typing import NamedTuple

import numpy as np
from scipy.special import stdtrit

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.optimizer.state import OptimizerState

CONFIDENCE = 0.975
RECOVERY_VERSIONS = 8
"""An honest fleet reverses a step that was too long within this many versions."""
REPEATED_ROLLBACK_VERSIONS = 2880
"""A second automatic rollback within this many versions, a day by default, needs an operator."""
_GAIN_TOLERANCE = 0.5
"""Of the trusted version's gain over the first, or of its excused loss, which is the simulator's error."""
_RETURN_TOLERANCE = 0.02
"""Of the trusted version's root-mean-square return. A wrong simulator gets one over the root sample count."""
_PERSISTENT_LOSS_VERSIONS, _PERSISTENT_LOSS_RATIO = 40, 0.5
"""A gradual takeover can level off below the tolerance, so a loss that lasts may be only half as large."""
_SAFE_LOSS_RATIO = 0.25
_LIGHT_TAIL_RATIO = 0.85
"""With exponential tails, the largest of n deviations is about this times log(n) standard deviations."""
_UNSEEN_TAIL_FACTOR = 24
"""Calibrated on buildings and homes: see journal/bugs/learning/recorded-10-loss-bound-confidence.md."""


class VersionCheck(NamedTuple):
    state: OptimizerState
    loss_ratio: float
    """The lower confidence bound on the loss against the trusted version, divided by the tolerance."""
    loss_bound: float
    """The upper confidence bound on that loss, as a fraction of the root-mean-square return."""
    fallback_version: int
    """The better of the trusted and the first version. The safe version may be worse than both."""
    has_new_failures: bool = False
    """Significantly more episodes fail than under the trusted version. No gradient shows that."""

    @property
    def is_clearly_unsafe(self) -> bool:
        """Even the lower confidence bound on the loss exceeds what a safe version may lose."""
        return self.loss_ratio > _SAFE_LOSS_RATIO

    def requires_rollback(self, version: int) -> bool:
        age = self.state.compute_safe_age(version)
        max_ratio = _PERSISTENT_LOSS_RATIO if age >= _PERSISTENT_LOSS_VERSIONS else 1
        return self.loss_ratio > max_ratio and age >= RECOVERY_VERSIONS


def _estimate_unseen_loss(losses: FloatArray) -> float:
    """Return an allowance for costly episodes that the sample lacks, which is zero for light tails.

    Such a sample has both a low mean and a low variance, so the t bound alone fails too often.
    """
    light_tail_deviation = _LIGHT_TAIL_RATIO * np.log(len(losses)) * np.std(losses, ddof=1)
    excess_deviation = float(np.abs(losses - losses.mean()).max() - light_tail_deviation)
    return _UNSEEN_TAIL_FACTOR * max(excess_deviation, 0) / len(losses)


def _penalize_failures(returns: FloatArray) -> FloatArray:
    """Give each episode that fails only under the new version the lowest return, minus a typical return."""
    returns = returns[:, np.isfinite(returns[2])]
    is_finite = np.isfinite(returns)
    if is_finite.all():
        return returns
    failure_return = returns[is_finite].min() - np.sqrt(np.mean(returns[is_finite] ** 2))
    returns = np.where(is_finite, returns, returns[2])
    returns[0, ~is_finite[0]] = failure_return
    return returns


def check_version(state: OptimizerState, version: int, returns: FloatArray) -> VersionCheck:
    """Compare `version` with the trusted one, by Student's t bounds on the paired differences.

    `returns` has one column per independent sample. Its rows are of `version`, the first and the trusted
    version. A wrong simulator has a slope at the fleet's optimum, so a fourth row may give the returns after
    the opposite move from the trusted version. What that move gains does not count as a loss. The return of
    a failed episode is NaN.
    """
    has_failed = ~np.isfinite(returns)
    failure_changes = has_failed[0].astype(int) - has_failed[2]
    has_new_failures = bool(failure_changes.sum() > 2 * np.linalg.norm(failure_changes))  # McNemar's test
    returns = _penalize_failures(returns)
    sample_count = returns.shape[1]
    if sample_count < 2:
        raise FloatingPointError(f"only sample_count={sample_count} simulator members have a finite return")
    current, first, trusted, *opposite = returns.mean(axis=1).tolist()
    standard_error = np.std(returns[2] - returns[0], ddof=1) / sample_count**0.5
    loss, margin = trusted - current, float(stdtrit(sample_count - 1, CONFIDENCE) * standard_error)
    magnitude = float(np.sqrt(np.mean(returns[2] ** 2))) + 1e-30
    return_tolerance = sample_count**-0.5 if opposite else _RETURN_TOLERANCE
    tolerance = return_tolerance * magnitude + _GAIN_TOLERANCE * abs(trusted - first)
    unexplained_loss = loss - (max([trusted, *opposite]) - trusted)
    is_safe = unexplained_loss + standard_error <= _SAFE_LOSS_RATIO * tolerance
    fallback_version = state.trusted_version if trusted > first else state.first_version
    loss_bound = (loss + margin + _estimate_unseen_loss(returns[2] - returns[0])) / magnitude
    state = state._replace(
        trusted_version=version if loss_bound < 0 else state.trusted_version,
        safe_version=version if is_safe else state.safe_version,
    )
    loss_ratio = max(unexplained_loss - margin, 0) / tolerance
    return VersionCheck(state, loss_ratio, loss_bound, fallback_version, has_new_failures)
