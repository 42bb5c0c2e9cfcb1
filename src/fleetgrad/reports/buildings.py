"""The building task's results in physical units."""

import copy
from dataclasses import dataclass

import numpy as np

from fleetgrad.arrays import BoolArray, FloatArray
from fleetgrad.estimation.building_model.days import HOUR_COUNT, HOURS
from fleetgrad.estimation.building_model.problem import ControlProblem, Transition
from fleetgrad.reports.statistics import Comparison, compare_controllers

REBOUND_HOURS = 2
PROFILE_HOURS = range(-10, 7)
"""The hours of a profile, relative to the start of the day's first event."""


@dataclass(frozen=True)
class EventProfile:
    """Means over the days with an event, one value per hour of PROFILE_HOURS that they all contain."""

    hours: list[int]
    power_kw: list[float]
    indoor_temperature: list[float]
    """K above the preferred temperature, or below it on a heating day, at the end of the hour."""


class ControllerTrace:
    """What one controller did on the days of `problem`. Hourly arrays have shape (24, rows).

    Cost and energy include restoring the heat that the building held at the first midnight.
    """

    def __init__(self, problem: ControlProblem, transitions: list[Transition]) -> None:
        states, _, self.power, violations, rewards, _, fuel_costs = map(
            np.array, zip(*transitions, strict=True)
        )
        self.returns = rewards.sum(axis=0)
        self.indoor_temperature = problem.days.load_signs * (
            states[:, 0] - problem.buildings.nameplate.preferred_temperature
        )
        self.discomfort = (violations * problem.occupied_hours).sum(axis=0)
        capacitances = problem.model.capacitances
        stored_heat = (capacitances * (states[-1] - problem.initial_state)[: len(capacitances)]).sum(axis=0)
        self.cost = (self.power * problem.days.prices).sum(axis=0) + problem.stored_heat_price * stored_heat
        self.cost += fuel_costs.sum(axis=0)
        self.energy = self.power.sum(axis=0) + stored_heat / problem.stored_heat_efficiency

    def select_rows(self, rows: BoolArray | slice) -> "ControllerTrace":
        record = copy.copy(self)
        vars(record).update({name: values[..., rows] for name, values in vars(self).items()})
        return record


def _compare_power(records: dict[str, ControllerTrace], is_selected: BoolArray) -> Comparison:
    """Compare the mean power over the selected hours, on the days that have any."""
    hour_counts = is_selected.sum(axis=0)
    rows = hour_counts > 0
    return compare_controllers(
        {
            name: (record.power * is_selected).sum(axis=0)[rows] / hour_counts[rows]
            for name, record in records.items()
        }
    )


def compare_records(
    problem: ControlProblem, records: dict[str, ControllerTrace], rows: BoolArray | slice = slice(None)
) -> dict[str, Comparison]:
    """Return the metrics per building and day. Event metrics are absent if no day has an event."""
    records = {name: record.select_rows(rows) for name, record in records.items()}
    discomfort = {name: record.discomfort for name, record in records.items()}
    metrics = {
        "return": compare_controllers({name: record.returns for name, record in records.items()}),
        "cost": compare_controllers({name: record.cost for name, record in records.items()}),
        "energy_kwh": compare_controllers({name: record.energy for name, record in records.items()}),
        "peak_kw": compare_controllers({name: record.power.max(axis=0) for name, record in records.items()}),
        "discomfort_kelvin_hours": compare_controllers(discomfort),
        "discomfort_p95_kelvin_hours": compare_controllers(discomfort, percentile=95),
    }
    if (limit := problem.reward.discomfort_limit) is not None:
        excess = {name: np.maximum(values - limit, 0) for name, values in discomfort.items()}
        metrics["excess_discomfort_kelvin_hours"] = compare_controllers(excess)
    is_event = problem.days.events.is_active[:, rows]
    last_event_hour = np.maximum.accumulate(np.where(is_event, HOURS, -np.inf), axis=0)
    is_rebound = ~is_event & (HOURS - last_event_hour <= REBOUND_HOURS)
    for name, is_selected in (("event_kw", is_event), ("rebound_kw", is_rebound)):
        if is_selected.any():
            metrics[name] = _compare_power(records, is_selected)
    return metrics


def compute_event_profile(problem: ControlProblem, record: ControllerTrace) -> EventProfile:
    is_event = problem.days.events.is_active
    start_hours = np.where(is_event.any(axis=0), is_event.argmax(axis=0), 2 * HOUR_COUNT)
    offsets: FloatArray = HOURS - start_hours
    hours = [hour for hour in PROFILE_HOURS if 0 < (offsets == hour).sum() == is_event.any(axis=0).sum()]
    return EventProfile(
        hours,
        [float(record.power[offsets == hour].mean()) for hour in hours],
        [float(record.indoor_temperature[offsets == hour].mean()) for hour in hours],
    )
