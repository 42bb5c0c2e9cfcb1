"""Notices a fall of the return on the learner's simulator, which adversaries do not control."""

from collections.abc import Callable

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.optimizer.state import OptimizerState

RECOVERY_VERSIONS = 8
"""An honest fleet reverses a step that was too long within this many versions."""
ROLLBACK_PAUSE_ROUNDS = 20
_GAIN_TOLERANCE = 0.5
"""Of the best version's gain over the first."""
_SAFE_FALL = 0.25
_MIN_AGREEING_FRACTION = 0.1


def check_version(
    state: OptimizerState, version: int, get_returns: Callable[[int], FloatArray]
) -> tuple[OptimizerState, float]:
    """Return the state after `version`, and its fall below the best version divided by the tolerance.

    `get_returns` gives a version's returns on episodes that are the same for all versions. The tolerance is
    wide because the simulator's optimum is not the fleet's.
    """
    returns = np.array([get_returns(other) for other in (state.first_version, state.best_version, version)])
    returns = returns[:, np.isfinite(returns).all(axis=0)]
    if returns.size == 0:
        raise FloatingPointError("no simulator episode has a finite return")
    first, best, current = returns.mean(axis=1)
    tolerance = np.linalg.norm(returns[1]) / returns.shape[1] + _GAIN_TOLERANCE * max(best - first, 0)
    fall = float(max(best - current, 0) / max(tolerance, 1e-30))
    return state._replace(
        best_version=version if current > best else state.best_version,
        safe_version=version if fall <= _SAFE_FALL else state.safe_version,
    ), fall


def is_simulator_contradicted(rows: FloatArray, scales: FloatArray, simulator_rows: FloatArray) -> bool:
    """Return True if almost all of the scaled `rows` are nearer to zero than to the simulator's mean row.

    A fall that follows is then the simulator's error. In a takeover, the honest agents ask for the same
    repair as the simulator does.
    """
    mean = simulator_rows.mean(axis=0)
    return bool(np.mean(rows @ mean * scales >= mean @ mean / 2) < _MIN_AGREEING_FRACTION)
