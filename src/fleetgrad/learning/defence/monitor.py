"""Notices a fall of the return on the learner's simulator, which adversaries do not control."""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.learning.interface import StepContext
from fleetgrad.learning.optimizer.state import OptimizerState, decode_optimizer_state
from fleetgrad.learning.simulator import Simulator

RECOVERY_VERSIONS = 8
"""An honest fleet reverses a step that was too long within this many versions."""
ROLLBACK_PAUSE_ROUNDS = 20
_GAIN_TOLERANCE = 0.5
"""Of the best version's gain over the first, or of its excused loss, which is the simulator's error."""
_SAFE_FALL = 0.25
_MIN_AGREEING_FRACTION = 0.15


def check_version(simulator: Simulator, context: StepContext) -> tuple[OptimizerState, float]:
    """Return the state after the parent version, and its fall below the best one divided by the tolerance.

    The simulator's optimum is not the fleet's, so an honest fleet can move downhill on it. The opposite move
    would then gain about as much, and that part of a fall does not count.
    """
    version, history = context.parent_version, context.history
    state = decode_optimizer_state(context.optimizer_state, version)
    policies = [
        history.get_coefficients(other) for other in (state.first_version, state.best_version, version)
    ]
    policies.append(policies[1].add_deltas(policies[1].compute_deltas_from(policies[2])))
    returns = np.array([simulator.get_episodes(policy).returns for policy in policies])
    returns = returns[:, np.isfinite(returns).all(axis=0)]
    if returns.size == 0:
        raise FloatingPointError("no simulator episode has a finite return")
    first, best, current, opposite = returns.mean(axis=1)
    tolerance = np.linalg.norm(returns[1]) / returns.shape[1] + _GAIN_TOLERANCE * abs(best - first)
    fall = float(max(best - current - max(opposite - best, 0), 0) / max(tolerance, 1e-30))
    return state._replace(
        best_version=version if current > best else state.best_version,
        safe_version=version if fall <= _SAFE_FALL else state.safe_version,
    ), fall


def is_simulator_contradicted(rows: FloatArray, scales: FloatArray, simulator_rows: FloatArray) -> bool:
    """Return True if almost all of the scaled `rows` oppose the simulator's mean row.

    A fall that follows is then the simulator's error. In a takeover, the honest agents ask for the same
    repair as the simulator does.
    """
    mean = simulator_rows.mean(axis=0)
    return bool(np.mean(rows @ mean * scales >= 0) < _MIN_AGREEING_FRACTION)
