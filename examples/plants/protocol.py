"""The JSON lines between a study and a plant process. This module needs only the standard library.

The plant reads a `Request` and writes a `Description`. It then answers each line of [heating, cooling]
setpoints in °C with an `Hour`.
"""

import json
import os
import sys
from typing import Any, NamedTuple


class Request(NamedTuple):
    options: dict[str, Any]
    """The house's `plant` table."""
    weather_file: str
    first_day: str
    """An ISO date. The run starts at its midnight in the weather file's standard time."""
    is_occupied: list[list[bool]]
    """By day and hour. Its length is that of the run."""
    initial_setpoints: tuple[float, float]
    seed: int


class Description(NamedTuple):
    """What an installer knows, in the units of `Nameplate`."""

    floor_area: float
    estimated_heat_loss: float
    cooling_capacity: float
    heating_capacity: float
    backup_capacity: float
    furnace_capacity: float
    furnace_efficiency: float


class Hour(NamedTuple):
    temperatures: list[float]
    """°C of the air at the thermostat, in each of the simulator's steps."""
    sensor_temperature: float
    """°C at the end of the hour."""
    power: float  # mean kW of electricity, with the blower
    fuel: float  # mean kW of gas
    # Shares of the hour in which each stage ran.
    cooling_ratio: float
    heating_ratio: float
    backup_ratio: float
    """Of the resistance heater or the furnace."""


class Connection:
    """The plant's end. Whatever the simulator prints goes to standard error."""

    def __init__(self) -> None:
        self._output = os.fdopen(os.dup(sys.stdout.fileno()), "w")
        os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
        self.request = Request(**json.loads(sys.stdin.readline()))

    def send_message(self, message: Description | Hour) -> None:
        print(json.dumps(message._asdict()), file=self._output, flush=True)

    def receive_setpoints(self) -> tuple[float, float] | None:
        """Return None once the study has closed the connection."""
        line = sys.stdin.readline()
        return tuple(json.loads(line)) if line else None
