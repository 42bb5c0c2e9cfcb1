"""Runs a plant as firmware would: an `AgentRuntime` follows the cluster, and a `BuildingController` acts."""

import math
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import timedelta
from pathlib import Path

import numpy as np

from fleetgrad.agent.building import BuildingController, DayPlan, Readings
from fleetgrad.agent.identity import Identity
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.errors import FleetgradError
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.fitting import select_rows
from fleetgrad.estimation.own_building import OwnBuildingTask
from fleetgrad.policy.basis import BlockBasis

from .plant import Plant, Run
from .study import MAX_SETPOINT, MIN_SETPOINT, Case

_TEMPERATURE_NOISE = 0.1  # K
_METER_NOISE = 0.05
_BYTE_BUDGET = 480 * 300_000  # slots are far more frequent than in a real fleet


@dataclass(frozen=True)
class Device:
    identity: Identity
    state_directory: Path
    basis: BlockBasis

    def create_runtime(self, source: BuildingController) -> AgentRuntime:
        return AgentRuntime(
            self.identity,
            self.state_directory,
            self.basis,
            source,
            byte_budget=_BYTE_BUDGET,
            compute_seconds=0.5,
            runtime_directory=self.state_directory,  # only for a simulated device: a real one needs a tmpfs
        )


@dataclass
class ControllerLog:
    """Lists have an item for the start of each hour."""

    controller: BuildingController
    readings: list[Readings] = field(default_factory=list)
    faults: list[str] = field(default_factory=list)
    is_policy: list[bool] = field(default_factory=list)
    tasks: list[OwnBuildingTask] = field(default_factory=list)


def wait_until(is_done: Callable[[], object], description: str, timeout_seconds: float = 120) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not is_done():
        if time.monotonic() > deadline:
            raise FleetgradError(f"timeout_seconds={timeout_seconds} expired while waiting for {description}")
        time.sleep(0.2)


def _read_sensors(case: Case, plant: Plant, outdoor_temperature: float, rng: np.random.Generator) -> Readings:
    hour, has_furnace = plant.last_hour, plant.description.furnace_capacity > 0
    return Readings(
        indoor_temperature=rng.normal(hour.sensor_temperature, _TEMPERATURE_NOISE),
        outdoor_temperature=outdoor_temperature,
        load_ratio=hour.cooling_ratio,
        power=hour.power * rng.normal(1, _METER_NOISE) if case.house.has_meter else math.nan,
        heating_ratio=hour.heating_ratio,
        **{"furnace_ratio" if has_furnace else "backup_ratio": hour.backup_ratio},
    )


def _create_plan(case: Case, day_index: int, hour: int) -> DayPlan:
    day = select_rows(case.days, day_index)
    is_event = day.events.is_active & (day.events.announcement_hour <= hour)
    return DayPlan(
        case.season.first_day + timedelta(day_index), *day.forecast, day.prices, is_event, day.is_occupied
    )


def run_controller(case: Case, device: Device, version: int, day_count: int) -> tuple[Run, ControllerLog]:
    """Wait until the device has installed `version`, and run a new controller from the season's first day."""
    rng = np.random.default_rng(case.seed)
    with Plant(case) as plant, tempfile.TemporaryDirectory() as directory:
        controller = BuildingController(
            device.basis,
            plant.nameplate,
            Path(directory),
            min_setpoint=MIN_SETPOINT,
            max_setpoint=MAX_SETPOINT,
            own_setpoints=case.house.own_setpoints,
        )
        log = ControllerLog(controller)
        with device.create_runtime(controller) as runtime:
            wait_until(
                lambda: (policy := runtime.policy) and policy.may_act and policy.version == version,
                f"{device.identity.name} to install version={version}",
            )
            for day_index, hour in np.ndindex(day_count, HOUR_COUNT):
                readings = _read_sensors(case, plant, case.days.weather.temperature[hour, day_index], rng)
                plan = _create_plan(case, day_index, hour)
                setpoints = controller.choose_setpoint(
                    runtime.policy, plan, hour, readings, switch=case.switch
                )
                plant.run_hour(setpoints.heating, setpoints.cooling)
                log.readings.append(readings)
                log.faults.append(controller.fault.name)
                log.is_policy.append(controller.acting_version is not None)
                log.tasks.append(controller.task)
    return plant.get_run(), log
