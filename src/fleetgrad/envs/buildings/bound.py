"""An upper bound on the return of any controller: a linear program with perfect foresight.

The program chooses the cooling and heating directly, which includes everything a thermostat can do, and
replaces each square by the maximum of its tangents, which never exceeds it. Both are relaxations.
"""

from typing import Any

import numpy as np
from scipy import sparse
from scipy.optimize import linprog

from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.problem import COMFORT_HALF_WIDTH, ControlProblem
from fleetgrad.estimation.building_model.thermal import ThermalModel

_TANGENT_POINTS = np.concatenate([[0.0], np.geomspace(0.04, 12, 15)])  # K or kW
# The maximum of the tangents is piecewise linear: slope 2 p around each point p, up to the midpoints.
_SEGMENT_SLOPES = 2 * _TANGENT_POINTS
_SEGMENT_WIDTHS = np.append(np.diff((_TANGENT_POINTS[:-1] + _TANGENT_POINTS[1:]) / 2, prepend=0), np.inf)


def _compute_impulse_responses(problem: ControlProblem) -> FloatArray:
    """Return the state's drop, 0 to 23 hours after an hour of 1 kW of cooling, with shape (24, 2, rows)."""
    responses = [problem.model.cooling_response]
    for _ in range(HOUR_COUNT - 1):
        responses.append(np.einsum("ijr,jr->ir", problem.model.transition, responses[-1]))
    return np.array(responses)


def _list_equipment(model: ThermalModel) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return each kind of output's sign as cooling, its limit and its electricity per kWh of heat."""
    outputs = [(1.0, model.cooling_limit, 1 / model.coefficient_of_performance)]
    if heater := model.heater:
        outputs += [
            (-1.0, heater.heat_pump_limit, 1 / heater.coefficient_of_performance),
            (-1.0, heater.total_limit - heater.heat_pump_limit, np.ones_like(heater.total_limit)),
        ]
    signs, limits, power_ratios = map(np.array, zip(*outputs, strict=True))
    return signs, limits, power_ratios


def solve_optimal_temperatures(problem: ControlProblem) -> tuple[FloatArray, FloatArray]:
    """Return each row's bound on the return, and the optimal indoor temperatures, with shape (24, rows)."""
    passive = problem.run_setpoints(np.full((HOUR_COUNT, 1), np.inf), None)
    passive_states = np.array([transition.state for transition in passive])
    deviations = passive_states[:, 0] - problem.buildings.nameplate.preferred_temperature
    costs, drops = solve_remaining_hours(problem, deviations, np.zeros(deviations.shape[1]))
    terminal_costs = (problem.terminal_prices * (passive_states[-1] - problem.initial_state)).sum(axis=0)
    return -terminal_costs - costs, passive_states[:, 0] - drops


def solve_remaining_hours(
    problem: ControlProblem, deviations: FloatArray, discomfort: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return each row's lowest cost until midnight, and by how many K its plan lowers `deviations`.

    Args:
        deviations: From the preferred temperature with idle equipment, with shape (remaining hours, rows).
        discomfort: Each row's K·h in the earlier hours.
    """
    (hour_count, row_count), reward = deviations.shape, problem.reward
    hours = slice(HOUR_COUNT - hour_count, None)
    responses = _compute_impulse_responses(problem)[:hour_count]
    signs, output_limits, power_ratios = _list_equipment(problem.model)
    output_limits, power_ratios = output_limits[:, hours], power_ratios[:, hours]
    terminal_credits = (problem.terminal_prices * responses[::-1]).sum(axis=1)
    output_prices = problem.power_prices[hours] * power_ratios - signs[:, None, None] * terminal_credits
    costs, planned_drops = np.empty(row_count), np.empty(deviations.shape)

    lags = np.subtract.outer(np.arange(hour_count), np.arange(hour_count))
    segment_sums = sparse.kron(sparse.eye(hour_count), -np.ones((1, len(_SEGMENT_SLOPES))), "coo")
    violation_sums, widths = sparse.vstack([segment_sums] * 2), np.tile(_SEGMENT_WIDTHS, hour_count)
    for row in range(row_count):
        # Variables: each hour's outputs, each hour's violation split into segments, then the optional terms.
        drops = np.kron(signs, np.tril(responses[lags, 0, row]))
        prices = [output_prices[..., row], np.outer(problem.discomfort_prices[hours, row], _SEGMENT_SLOPES)]
        limits = [output_limits[..., row], widths]
        blocks: list[list[Any]] = [[np.vstack([-drops, drops]), violation_sums]]
        right_sides = [COMFORT_HALF_WIDTH - deviations[:, row], COMFORT_HALF_WIDTH + deviations[:, row]]
        if reward.discomfort_limit is not None:
            weights = problem.occupied_hours[None, hours, row].repeat(len(_SEGMENT_SLOPES), axis=1)
            blocks = [[*blocks[0], None], [None, weights, -np.ones((1, 1))]]
            prices.append(problem.excess_discomfort_prices[row])
            limits.append(np.array(np.inf))
            right_sides.append(np.maximum(reward.discomfort_limit - discomfort[row], 0))
        if reward.peak_charge:
            threshold, price = (values[row] for values in problem.peak_charge)
            power = np.hstack([np.diag(ratios) for ratios in power_ratios[..., row]])
            peak_blocks = [power, *[None] * len(blocks), segment_sums]
            blocks = [*([*items, None] for items in blocks), peak_blocks]
            prices.append(np.tile(price * _SEGMENT_SLOPES, hour_count))
            limits.append(widths)
            right_sides.append(np.full(hour_count, threshold))
        upper_bounds = np.concatenate(limits, axis=None)
        solution = linprog(
            np.concatenate(prices, axis=None),
            A_ub=sparse.bmat(blocks),
            b_ub=np.concatenate(right_sides, axis=None),
            bounds=np.column_stack([np.zeros_like(upper_bounds), upper_bounds]),
        )
        if not solution.success:
            raise ArithmeticError(f"the linear program of row={row} failed: {solution.message}")
        costs[row] = solution.fun
        planned_drops[:, row] = drops @ solution.x[: drops.shape[1]]
    return costs, planned_drops
