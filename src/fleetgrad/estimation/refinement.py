"""Adapts a day's actions to one building, by gradient ascent of the return on its fitted model.

The shared policy observes only the nameplate. The model also has the thermal mass, the heat loss and the
gains, and in a home the thermostat's offset, droop and swing and the equipment's real output.
"""

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.problem import SETPOINT_RANGE, ControlProblem

MAX_ACTION_CHANGE = 1.5 / SETPOINT_RANGE
_STEP_COUNT = 12
_FIRST_STEP_SIZE = 0.35 / SETPOINT_RANGE
_ACTION_NOISE, _HOME_ACTION_NOISE = 0.08 / SETPOINT_RANGE, 0.15 / SETPOINT_RANGE
"""Smooths the return, whose slope jumps wherever a stage starts or saturates."""
_MOMENTUM_DECAY, _SQUARE_DECAY = 0.6, 0.9
_HEATING_LIMIT_RATIO, _COOLING_LIMIT_RATIO = 1.1, 0.8
"""Of `estimate_thermostat_peaks`, which has a wider margin for heating. Both give about 0.7 of the peak."""
_PEAK_PRICE_RATIO, _SEASON_PEAK_PRICE_RATIO = 2.0, 5.0
_HARD_DAY_RATIO = 0.8
_MIN_THRESHOLD_SHARE = 0.4
"""Of the reward's threshold, so that load can still move in a mild season."""


def raise_peak_price(problem: ControlProblem) -> None:
    """Compensate for the model's error: a plan at the threshold exceeds it in half of the buildings."""
    thresholds, prices = problem.peak_charge
    problem.peak_charge = thresholds, _PEAK_PRICE_RATIO * prices


def limit_season_peak(problem: ControlProblem, season_peaks: FloatArray) -> None:
    """Tighten the peak charge of the rows whose threshold is near or above `season_peaks`, in kW.

    The reward knows one day, and leaves a share of the rated power free. With oversized equipment, that share
    exceeds what a thermostat draws in the whole season.
    """
    ratios = np.where(problem.days.load_signs < 0, _HEATING_LIMIT_RATIO, _COOLING_LIMIT_RATIO)
    (thresholds, prices), limits = problem.peak_charge, ratios * season_peaks
    problem.peak_charge = (
        np.clip(limits, _MIN_THRESHOLD_SHARE * thresholds, thresholds),
        np.where(thresholds > _HARD_DAY_RATIO * limits, _SEASON_PEAK_PRICE_RATIO * prices, prices),
    )


def compute_action_gradients(problem: ControlProblem, actions: FloatArray) -> FloatArray:
    """Return the derivative of each row's return with respect to `actions`, with shape (24, rows)."""
    transitions = problem.run_schedule(actions)
    states = [problem.initial_state, *(transition.state for transition in transitions)]
    gradients, ones = np.empty_like(actions), np.ones(actions.shape[1])
    carried_gradients = np.zeros((len(states[0]) + 1, len(ones)))
    for hour in reversed(range(HOUR_COUNT)):
        gradients[hour] = problem.backpropagate_hour(
            hour, states[hour], actions[hour], transitions[hour], ones, 0 * ones, carried_gradients
        )
    return gradients


def refine_actions(
    problem: ControlProblem,
    actions: FloatArray,
    max_change: float,
    min_actions: FloatArray,
    max_actions: FloatArray,
) -> FloatArray:
    """Return better actions within the limits and `max_change`, by projected steps of Adam.

    Arrays have shape (24, buildings). Each building has the same number of adjacent rows in `problem`, and
    its result does not depend on the other buildings.
    """
    building_count, rng = actions.shape[1], np.random.default_rng(0)
    day_count = problem.initial_state.shape[1] // building_count
    low, high = (np.clip(actions + sign * max_change, min_actions, max_actions) for sign in (-1, 1))
    actions, momentum, squares = np.clip(actions, low, high), np.zeros_like(actions), np.zeros_like(actions)
    deviation = _HOME_ACTION_NOISE if problem.buildings.nameplate.is_home else _ACTION_NOISE
    for step in range(_STEP_COUNT):
        noise = deviation * rng.standard_normal((HOUR_COUNT, 1, day_count // 2))
        samples = actions[..., None] + np.concatenate([noise, -noise], axis=2)
        gradients = compute_action_gradients(problem, samples.reshape(HOUR_COUNT, -1))
        gradients = gradients.reshape(samples.shape).mean(axis=2)
        momentum += (1 - _MOMENTUM_DECAY) * (gradients - momentum)
        squares += (1 - _SQUARE_DECAY) * (gradients**2 - squares)
        scales = np.sqrt(squares / (1 - _SQUARE_DECAY ** (step + 1))) + 1e-9
        actions = np.clip(
            actions + _FIRST_STEP_SIZE * (1 - step / _STEP_COUNT) * momentum / scales, low, high
        )
    return actions
