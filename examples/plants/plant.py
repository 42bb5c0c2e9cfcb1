"""The study's end of a plant process, and the record of its run."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.errors import FleetgradError
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.population import Nameplate, complete_home_nameplate

from .protocol import Description, Hour, Request
from .study import Case

REPOSITORY = Path(__file__).parents[2]
_DISABLED_HEATING_SETPOINT, _DISABLED_COOLING_SETPOINT = 5.0, 45.0
_TYPICAL_CAPACITANCE = 0.06  # kWh/K per m² of floor


@dataclass(frozen=True)
class Run:
    description: Description
    values: dict[str, FloatArray]
    """The fields of `Hour`, and both setpoints. The last two axes are the hour and the day."""


def create_nameplate(case: Case, description: Description) -> Nameplate:
    """Only the capacities and the floor area are exact. The thermostat's settings are not included."""
    values = description._asdict()
    values |= {
        "preferred_temperature": case.house.preferred_temperature,
        "comfort_priority": 1.0,
        "estimated_capacitance": _TYPICAL_CAPACITANCE * description.floor_area,
        "fuel_price": case.gas_price / values.pop("furnace_efficiency") * (description.furnace_capacity > 0),
    }
    arrays = {name: np.array([value], float) for name, value in (values | case.house.nameplate).items()}
    return complete_home_nameplate(Nameplate(**arrays))


def create_request(case: Case) -> Request:
    house, is_occupied = case.house, case.days.is_occupied.T.tolist()
    return Request(
        house.plant,
        str(case.weather_file),
        str(case.season.first_day),
        is_occupied,
        house.own_setpoints,
        case.seed,
    )


class Plant(subprocess.Popen[str]):
    """Runs the case's house for the duration of a `with` block."""

    def __init__(self, case: Case) -> None:
        super().__init__(
            case.command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, cwd=REPOSITORY
        )
        self._case, self._rows = case, []
        self.description = Description(**self._exchange_messages(create_request(case)._asdict()))
        self.nameplate = create_nameplate(case, self.description)
        initial_temperature = case.house.own_setpoints[not case.season.is_heating]
        self.last_hour = Hour([], initial_temperature, 0.0, 0.0, 0.0, 0.0, 0.0)

    def _exchange_messages(self, message: object) -> dict[str, Any]:
        print(json.dumps(message), file=self.stdin, flush=True)
        if not (line := self.stdout.readline()):
            raise FleetgradError(f"the plant of {self._case.name} exited with status {self.wait()}")
        return json.loads(line)

    def run_hour(self, heating_setpoint: float, cooling_setpoint: float) -> None:
        if self._case.switch == "heat" or not self.nameplate.cooling_capacity:
            cooling_setpoint = _DISABLED_COOLING_SETPOINT
        if self._case.switch == "cool" or not self.nameplate.total_heating_capacity:
            heating_setpoint = _DISABLED_HEATING_SETPOINT
        self.last_hour = Hour(**self._exchange_messages([heating_setpoint, cooling_setpoint]))
        setpoints = {"heating_setpoint": heating_setpoint, "cooling_setpoint": cooling_setpoint}
        self._rows.append(self.last_hour._asdict() | setpoints)

    def get_run(self) -> Run:
        columns = {name: np.array([row[name] for row in self._rows]) for name in self._rows[0]}
        return Run(
            self.description,
            {name: column.reshape(-1, HOUR_COUNT, *column.shape[1:]).T for name, column in columns.items()},
        )
