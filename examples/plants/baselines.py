"""Runs thermostats and schedules in a plant."""

import hashlib
import importlib.util
from pathlib import Path

import numpy as np

from fleetgrad.agent.setpoints import SetpointRules
from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.baselines import PrecoolingSchedule, create_precooling_planner
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.problem import COMFORT_HALF_WIDTH

from .plant import REPOSITORY, Plant, Run, create_request
from .protocol import Description
from .study import MAX_SETPOINT, MIN_SETPOINT, Case

THERMOSTAT_OFFSETS = tuple(COMFORT_HALF_WIDTH + change for change in (-1.0, -0.5, -0.25, 0.0, 0.3, 0.8))
"""K from the preferred temperature."""
_CACHE_DIRECTORY = REPOSITORY / "build/plants"

SetpointPair = tuple[FloatArray | float, FloatArray | float]
"""(heating, cooling) in °C, each constant or by day."""


def get_thermostat_setpoints(case: Case, offset: FloatArray | float) -> SetpointPair:
    return case.house.preferred_temperature - offset, case.house.preferred_temperature + offset


def _compute_cache_key(case: Case, setpoints: list[list[float]]) -> str:
    digest = hashlib.sha256(
        repr((case.command, case.switch, create_request(case)._replace(weather_file=""), setpoints)).encode()
    )
    plant_directory = Path(importlib.util.find_spec(case.command[-1]).origin).parent
    for path in (case.weather_file, *sorted(plant_directory.glob("*.py"))):
        digest.update(path.read_bytes())
    return digest.hexdigest()


def run_thermostat(case: Case, setpoints: SetpointPair) -> Run:
    """The run is reused until an input or the plant's source changes."""
    daily_setpoints = np.broadcast_to(np.transpose(setpoints), (case.season.day_count, 2))
    path = _CACHE_DIRECTORY / f"{_compute_cache_key(case, daily_setpoints.tolist())}.npz"
    if not path.exists():
        with Plant(case) as plant:
            for pair in daily_setpoints.repeat(HOUR_COUNT, axis=0).tolist():
                plant.run_hour(*pair)
        _CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
        partial_path = path.with_suffix(f".{plant.pid}.npz")
        np.savez(partial_path, description=plant.description, **plant.get_run().values)
        partial_path.replace(path)
    with np.load(path) as file:
        values = dict(file)
    return Run(Description(*values.pop("description").tolist()), values)


def run_band_edge(case: Case) -> Run:
    return run_thermostat(case, get_thermostat_setpoints(case, COMFORT_HALF_WIDTH))


def run_schedule(case: Case, schedule: PrecoolingSchedule, day_count: int | None = None) -> Run:
    """The schedule gets the policy's comfort limits, its gradual recovery and its interlock."""
    is_heating = case.season.is_heating
    with Plant(case) as plant:
        rules = SetpointRules(plant.nameplate, MIN_SETPOINT, MAX_SETPOINT, case.house.own_setpoints)
        previous = np.nan, plant.nameplate.preferred_temperature.item()
        for action in create_precooling_planner(case.days)(schedule).T[:day_count].ravel().tolist():
            temperature = plant.last_hour.sensor_temperature
            setpoints = rules.limit_recovery(
                rules.convert_action(action, is_heating, "fallback"), temperature, previous[1]
            )
            setpoints = rules.apply_interlock(setpoints, is_heating, temperature, previous)
            plant.run_hour(setpoints.heating, setpoints.cooling)
            previous = setpoints.cooling, setpoints.heating
    return plant.get_run()
