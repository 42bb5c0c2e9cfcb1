"""Non-learning controllers, and their tuning."""

from collections.abc import Callable, Sequence
from functools import cache
from typing import NamedTuple, TypeAlias

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.days import HOUR_COUNT, HOURS, Days
from fleetgrad.estimation.building_model.problem import ControlProblem


class PrecoolingSchedule(NamedTuple):
    """A programmable thermostat that knows occupancy, the price peak and announced events.

    Actions are mirrored on a heating day, so the same rules pre-heat.
    """

    night_action: float = 0.2
    discount_action: float = -0.2
    evening_action: float = 0.4
    vacant_action: float = 0.3
    peak_action: float = 0.5
    event_action: float = 0.7
    peak_precooling_action: float = 0.0
    event_precooling_action: float = -0.4
    event_precooling_in_peak_action: float = 0.2
    peak_precooling_hours: float = 3
    event_precooling_hours: float = 6
    recovery_hours: float = 1
    ramp_hours: float = 0
    """The action falls by at most 1 in this time. It is tuned only if the reward has a `peak_charge`."""


TUNED_SCHEDULE = PrecoolingSchedule(
    0.35625, -0.4125, 0.4125, 0.3125, 0.46875, 0.6875, -0.2, -0.41875, 0.25, 1, 8, 1
)
"""The result of `tune_precooling` on scenarios/murrow.toml, which has no peak charge."""
TUNED_GRADUAL_SCHEDULE = PrecoolingSchedule(
    0.275, 0.13125, 0.4125, 0.53125, 0.46875, 0.675, 0.175, 0.1375, 0.1875, 13, 12, 3, 5
)
"""The same with the default reward."""
TUNED_ALL_YEAR_SCHEDULES = (
    PrecoolingSchedule(0.39375, 0.25, 0.4125, 0.31875, 0.45625, 0.8, 0.275, 0.1875, 0.2125, 13, 10, 3, 4),
    PrecoolingSchedule(0.4, 0.4, 0.45, 0.48125, 0.4625, 0.71875, 0.1875, 0.4, 0.325, 2, 6, 2, 6),
)
"""Its results on the cooling days and on the heating days of scenarios/year.toml."""
TUNED_HOME_SCHEDULES = (
    PrecoolingSchedule(0.27, 0.19, 0.39, 0.125, 0.44, 0.625, 0.29, 0.2, 0.27, 3, 12, 5, 10),
    PrecoolingSchedule(0.34, 0.32, 0.42, 0.44, 0.39, 0.5, 0.23, 0.24, 0.225, 3, 6, 9, 16),
)
"""The same for the training days of scenarios/homes.toml, with event_charge=1 and peak_charge=12."""
_GRADUAL_SCHEDULE = PrecoolingSchedule(0.4, 0.1, 0.4, 0.4, 0.45, 0.65, 0.1, 0.1, 0.3, 2, 8, 2, 8)
"""Where tuning starts under a peak charge. The default start ends in a worse local optimum there."""

Schedule: TypeAlias = Callable[[Days], FloatArray]
"""Returns the actions for some days, with shape (24, rows)."""


def _count_hours_until(is_selected: BoolArray) -> FloatArray:
    """Return the hours until the next selected hour of the day: 0 during one, infinity after the last."""
    next_hour = np.minimum.accumulate(np.where(is_selected, HOURS, np.inf)[::-1], axis=0)[::-1]
    return next_hour - HOURS


def create_precooling_planner(days: Days) -> Callable[[PrecoolingSchedule], FloatArray]:
    """Return a function from a schedule to its actions on `days`, with shape (24, rows)."""
    lowest, highest = days.prices.min(axis=0), days.prices.max(axis=0)
    is_discounted = days.prices < 0.9 * np.median(days.prices, axis=0)
    until_peak = _count_hours_until(days.prices > lowest + 0.8 * (highest - lowest))
    until_event = np.where(
        days.events.announcement_hour <= HOURS, _count_hours_until(days.events.is_active), np.inf
    )
    until_occupied = _count_hours_until(days.is_occupied)
    is_evening = np.isinf(until_peak)

    def plan_actions(schedule: PrecoolingSchedule) -> FloatArray:
        is_set_back = until_occupied > schedule.recovery_hours
        is_before_event = until_event <= schedule.event_precooling_hours
        # The first rule that applies decides.
        rules = [
            (is_set_back & ((until_event == 0) | (until_peak == 0)), 1.0),
            (until_event == 0, schedule.event_action),
            (is_discounted & ~is_evening, schedule.discount_action),
            (is_before_event & (until_peak == 0), schedule.event_precooling_in_peak_action),
            (is_before_event, schedule.event_precooling_action),
            (until_peak == 0, schedule.peak_action),
            (until_peak <= schedule.peak_precooling_hours, schedule.peak_precooling_action),
            (is_set_back & is_evening, 1.0),
            (is_evening, schedule.evening_action),
            (is_set_back, schedule.vacant_action),
        ]
        conditions, actions = zip(*rules, strict=True)
        planned: FloatArray = np.select(conditions, actions, schedule.night_action)
        if schedule.ramp_hours:
            ramp = HOURS / schedule.ramp_hours
            planned = np.maximum.accumulate(planned + ramp, axis=0) - ramp
        return planned

    return plan_actions


def plan_seasonal_actions(days: Days, schedules: Sequence[PrecoolingSchedule]) -> FloatArray:
    """Follow the first of `schedules` on cooling days, and the second on heating days."""
    plan_actions = create_precooling_planner(days)
    actions = plan_actions(schedules[0])
    return (
        actions if days.is_heating is None else np.where(days.is_heating, plan_actions(schedules[1]), actions)
    )


def plan_tuned_precooling(days: Days) -> FloatArray:
    """The default `Schedule`."""
    return plan_seasonal_actions(
        days, [TUNED_SCHEDULE] if days.is_heating is None else TUNED_ALL_YEAR_SCHEDULES
    )


def plan_gradual_precooling(days: Days) -> FloatArray:
    """The default `Schedule` of a fleet that only cools and has a peak charge."""
    return plan_seasonal_actions(days, [TUNED_GRADUAL_SCHEDULE])


def plan_home_precooling(days: Days) -> FloatArray:
    """The default `Schedule` of homes."""
    return plan_seasonal_actions(days, TUNED_HOME_SCHEDULES)


def plan_schedule_actions(schedule: Schedule, days: Days) -> FloatArray:
    """Return the validated actions of an operator's `schedule`, limited to [-1, 1]."""
    actions = np.asarray(schedule(days) if callable(schedule) else None)
    shape = days.prices.shape
    if actions.shape not in (shape, HOURS.shape) or actions.dtype.kind not in "fi" or np.isnan(actions).any():
        raise InputError(
            f"schedule={schedule!r} gave {actions.dtype} values with shape {actions.shape}; "
            f"expected a function that returns numbers other than NaN with shape {shape} or {HOURS.shape}"
        )
    return np.broadcast_to(actions, shape).clip(-1.0, 1.0)


def _search_action(compute_return: Callable[[float], float]) -> float:
    """Return the best action in [-1, 1]: a coarse grid, then bisection to 0.03 K."""
    best = max(np.linspace(-1, 1, 11).tolist(), key=compute_return)
    for step in (0.1, 0.05, 0.025, 0.0125, 0.00625):
        best = max((best, max(best - step, -1.0), min(best + step, 1.0)), key=compute_return)
    return float(best)


def tune_thermostat(problem: ControlProblem) -> float:
    """Return the constant action with the highest mean return on `problem`."""
    return _search_action(
        lambda action: float(problem.compute_schedule_returns(np.full((HOUR_COUNT, 1), action)).mean())
    )


def tune_precooling(problem: ControlProblem) -> PrecoolingSchedule:
    """Maximize the mean return on `problem` by coordinate ascent."""
    plan_actions = create_precooling_planner(problem.days)

    @cache
    def rate_schedule(schedule: PrecoolingSchedule) -> float:
        return float(problem.compute_schedule_returns(plan_actions(schedule)).mean())

    def tune_field(schedule: PrecoolingSchedule, name: str) -> PrecoolingSchedule:
        def compute_return(value: float) -> float:
            return rate_schedule(schedule._replace(**{name: value}))

        is_duration = name.endswith("_hours")
        best = max(range(17), key=compute_return) if is_duration else _search_action(compute_return)
        return schedule._replace(**{name: best})

    schedule = _GRADUAL_SCHEDULE if problem.reward.peak_charge else PrecoolingSchedule()
    for name in PrecoolingSchedule._fields * 3:
        if name != "ramp_hours" or problem.reward.peak_charge:
            schedule = tune_field(schedule, name)
    return schedule
