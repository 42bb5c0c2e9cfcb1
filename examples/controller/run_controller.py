"""A building controller's main loop. Replace `SimulatedBuilding` with your sensors and equipment.

    fleetgrad agents enrol devices.csv --output-directory provisioning
    python examples/controller/run_controller.py provisioning/building-1.json state --step-seconds 0.01

Only `SimulatedBuilding` needs the full fleetgrad distribution; the rest runs on fleetgrad-agent.
"""

import argparse
import datetime
import itertools
import logging
import time
from collections import Counter
from pathlib import Path

import numpy as np

from fleetgrad.agent.building import BuildingController, DayPlan, Readings
from fleetgrad.agent.identity import read_identity
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.policy.basis import BlockBasis

FIRST_DATE = datetime.date(2026, 7, 1)


class SimulatedBuilding:
    def __init__(self, member_index=0, task=None):
        self._task, self._members = task or BuildingTask(EnvironmentConfig()), np.array([member_index])
        self._rng = np.random.default_rng(member_index)
        self.start_day(0)
        self.nameplate = self._problem.buildings.nameplate
        self._state, self._ratios, self._power = self._problem.initial_state, np.zeros(3), 0.0

    def start_day(self, day):
        self._date = FIRST_DATE + datetime.timedelta(days=day)
        self._problem = self._task.create_problem("fleet", self._members, np.array([day]))

    def read_plan(self, hour):
        """Return today's forecast, tariff and occupancy, and the events announced so far."""
        days = self._problem.days
        is_event = days.events.is_active & (days.events.announcement_hour <= hour)
        arrays = (*days.forecast, days.prices, is_event, days.is_occupied)
        return DayPlan(self._date, *(values[:, 0] for values in arrays))

    def read_sensors(self, hour):
        """A failed sensor gives NaN."""
        indoor_temperature = self._rng.normal(self._state[0, 0], 0.3)
        load_ratio, heating_ratio, backup_ratio = self._ratios * self._rng.normal(1, 0.1)
        outdoor_temperature = self._problem.days.weather.temperature[hour, 0]
        power = self._power * self._rng.normal(1, 0.05)
        return Readings(
            indoor_temperature, outdoor_temperature, load_ratio, power, heating_ratio, backup_ratio
        )

    def read_occupant_setpoint(self):
        """Return the temperature on the wall panel while the occupant overrides the schedule, else None."""

    def hold_setpoints(self, hour, setpoints):
        """Run the equipment for one hour."""
        model = self._problem.model
        self._state, cooling = model.advance_state(hour, self._state, setpoints.cooling, setpoints.heating)
        self._power = model.compute_power(cooling, hour).item()
        self._ratios[:1] = cooling.clip(0) / self.nameplate.cooling_capacity
        if model.heater:
            limit = model.heater.heat_pump_limit[hour]
            self._ratios[1:] = np.append(
                -cooling / limit, (-cooling - limit) / self.nameplate.backup_capacity
            ).clip(0, 1)


def run_hour(building, controller, policy, hour):
    setpoints = controller.choose_setpoint(
        policy, building.read_plan(hour), hour, building.read_sensors(hour), building.read_occupant_setpoint()
    )
    building.hold_setpoints(hour, setpoints)
    return setpoints


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("provisioning_file", type=Path)
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("--step-seconds", type=float, default=3600.0)
    parser.add_argument("--day-count", type=int, help="default: run until interrupted")
    arguments = parser.parse_args()
    logging.basicConfig()
    identity = read_identity(arguments.provisioning_file)
    basis = BlockBasis(identity.spec)
    building = SimulatedBuilding(task=BuildingTask(EnvironmentConfig(heating=True)))
    controller = BuildingController(
        basis, building.nameplate, arguments.state_directory, min_setpoint=20, max_setpoint=29
    )
    with AgentRuntime(identity, arguments.state_directory, basis, controller) as runtime:
        for day in itertools.islice(itertools.count(), arguments.day_count):
            building.start_day(day)
            version, origins = runtime.policy and runtime.policy.version, Counter()
            for hour in range(24):
                origins[run_hour(building, controller, runtime.policy, hour).origin] += 1
                time.sleep(arguments.step_seconds)
            print(f"{day=} {version=} fault={controller.fault.name} setpoints={dict(origins)}", flush=True)


if __name__ == "__main__":
    main()
