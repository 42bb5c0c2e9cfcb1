"""The building task's reward and metrics, from a plant's measurements."""

from collections.abc import Sequence

import numpy as np
from scipy.interpolate import PchipInterpolator

from fleetgrad.arrays import FloatArray
from fleetgrad.config.environment import RewardConfig
from fleetgrad.estimation.building_model import problem

from .baselines import THERMOSTAT_OFFSETS
from .plant import Run, create_nameplate
from .study import Case

Metrics = dict[str, FloatArray]
"""The last axis is the day. Only `power` also has an axis for the hour."""


def _compute_peak_penalty(case: Case, run: Run, band_edge_run: Run) -> FloatArray:
    """The threshold is the measured daily peak of the thermostat, which the simulated task estimates."""
    nameplate, power = create_nameplate(case, run.description), run.values["power"]
    heating_power = nameplate.heating_capacity / problem.RATED_EFFICIENCY + nameplate.backup_capacity
    rated_power = (
        heating_power * case.season.is_heating or nameplate.reference_capacity / problem.RATED_EFFICIENCY
    )
    thermostat_peaks = band_edge_run.values["power"].max(axis=0)[: power.shape[1]]
    thresholds = np.maximum(thermostat_peaks, problem.FREE_POWER_RATIO * rated_power)
    return (np.maximum(power - thresholds, 0) ** 2).sum(axis=0) / rated_power


def compute_metrics(case: Case, reward: RewardConfig, run: Run, band_edge_run: Run) -> Metrics:
    """The run is continuous, so heat stored at midnight is not priced."""
    values, days, power = run.values, case.days, run.values["power"]
    prices, is_event, is_occupied = (
        array[:, : power.shape[1]] for array in (days.prices, days.events.is_active, days.is_occupied)
    )
    nameplate = create_nameplate(case, run.description)
    can_cool, can_heat = nameplate.cooling_capacity > 0, nameplate.total_heating_capacity > 0
    offsets = values["temperatures"] - case.house.preferred_temperature
    deviations = np.maximum(offsets * can_cool, -offsets * can_heat)
    violations = np.maximum(deviations - problem.COMFORT_HALF_WIDTH, 0) * is_occupied
    discomfort = violations.mean(axis=0).sum(axis=0)
    cost = (power * prices + values["fuel"] * case.gas_price).sum(axis=0)
    event_energy = (power * is_event).sum(axis=0)
    comfort_penalty = reward.discomfort_weight * (violations**2).mean(axis=0).sum(axis=0)
    comfort_penalty *= nameplate.comfort_priority
    if reward.discomfort_limit is not None:
        price = reward.cost_weight * np.abs(prices).max(axis=0) + reward.event_charge
        excess = np.maximum(discomfort - reward.discomfort_limit, 0)
        comfort_penalty += problem.EXCESS_DISCOMFORT_ENERGY * price * excess
    penalty = (
        reward.cost_weight * cost
        + reward.event_charge * event_energy
        + comfort_penalty * run.description.floor_area / problem.REFERENCE_FLOOR_AREA
        + reward.peak_charge * _compute_peak_penalty(case, run, band_edge_run)
    )
    return {
        "return": -penalty,
        "cost": cost,
        "event_kwh": event_energy,
        "discomfort_kelvin_hours": discomfort,
        "backup_kwh": values["backup_ratio"].sum(axis=0) * run.description.backup_capacity,
        "power": power,
    }


def find_matching_offset(discomforts: Sequence[float], target: float) -> float:
    """Return the widest, and so the cheapest, thermostat offset with at most the `target` discomfort.

    `discomforts` are those of `THERMOSTAT_OFFSETS`. If none meets the target, it is the most comfortable one.
    """
    offsets = np.arange(THERMOSTAT_OFFSETS[0], THERMOSTAT_OFFSETS[-1] + 0.005, 0.01).round(2)
    estimates = PchipInterpolator(THERMOSTAT_OFFSETS, discomforts)(offsets)
    return float(offsets[estimates <= max(target, estimates.min())][-1])
