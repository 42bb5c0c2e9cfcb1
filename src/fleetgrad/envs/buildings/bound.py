"""An upper bound on the return of any controller: a linear program with perfect foresight.

The program chooses the cooling power directly, which includes everything a thermostat can do, and replaces
the squared comfort violation by the maximum of its tangents, which never exceeds it. Both are relaxations.
"""

import numpy as np
from scipy import sparse
from scipy.optimize import linprog

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.buildings.days import HOUR_COUNT
from fleetgrad.envs.buildings.problem import COMFORT_HALF_WIDTH, SETPOINT_RANGE, ControlProblem

_TANGENT_POINTS = np.concatenate([[0.0], np.geomspace(0.04, 12, 15)])  # K
# The maximum of the tangents is piecewise linear: slope 2 p around each point p, up to the midpoints.
_SEGMENT_SLOPES = 2 * _TANGENT_POINTS
_SEGMENT_WIDTHS = np.append(np.diff((_TANGENT_POINTS[:-1] + _TANGENT_POINTS[1:]) / 2, prepend=0), np.inf)


def _compute_impulse_responses(problem: ControlProblem) -> FloatArray:
    """Return the state's drop, 0 to 23 hours after an hour of 1 kW of cooling, with shape (24, 2, rows)."""
    responses = [problem.model.cooling_response]
    for _ in range(HOUR_COUNT - 1):
        responses.append(np.einsum("ijr,jr->ir", problem.model.transition, responses[-1]))
    return np.array(responses)


def solve_optimal_schedule(problem: ControlProblem) -> tuple[FloatArray, FloatArray]:
    """Return each row's bound on the return, and the optimal actions, with shape (24, rows), unclipped."""
    row_count = problem.initial_state.shape[1]
    uncooled = problem.run_schedule(np.full((HOUR_COUNT, 1), np.inf))
    uncooled_states = np.array([transition.state for transition in uncooled])
    deviations = uncooled_states[:, 0] - problem.buildings.nameplate.preferred_temperature
    responses = _compute_impulse_responses(problem)
    cooling_prices = problem.cooling_prices - (problem.terminal_prices * responses[::-1]).sum(axis=1)
    bounds = -(problem.terminal_prices * (uncooled_states[-1] - problem.initial_state)).sum(axis=0)

    # Variables: the cooling of each hour, then each hour's violation split into segments.
    lags = np.subtract.outer(np.arange(HOUR_COUNT), np.arange(HOUR_COUNT))
    violation_sums = sparse.kron(np.vstack([np.eye(HOUR_COUNT)] * 2), np.ones((1, len(_SEGMENT_SLOPES))))
    actions = np.empty((HOUR_COUNT, row_count))
    for row in range(row_count):
        drops = np.tril(responses[lags, 0, row])
        violation_prices = np.outer(problem.discomfort_prices[:, row], _SEGMENT_SLOPES)
        limits = np.concatenate([problem.model.cooling_limit[:, row], np.tile(_SEGMENT_WIDTHS, HOUR_COUNT)])
        solution = linprog(
            np.concatenate([cooling_prices[:, row], violation_prices.ravel()]),
            A_ub=sparse.hstack([np.vstack([-drops, drops]), -violation_sums]),
            b_ub=COMFORT_HALF_WIDTH + np.concatenate([-deviations[:, row], deviations[:, row]]),
            bounds=np.column_stack([np.zeros_like(limits), limits]),
        )
        if not solution.success:
            raise ArithmeticError(f"the linear program of row={row} failed: {solution.message}")
        bounds[row] -= solution.fun
        actions[:, row] = (deviations[:, row] - drops @ solution.x[:HOUR_COUNT]) / SETPOINT_RANGE
    return bounds, actions
