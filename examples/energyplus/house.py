"""One EnergyPlus house as a plant process. examples/plants/README.md shows how to run it."""

import json
import random
import sys
import tempfile
from collections.abc import Iterator
from datetime import date, timedelta
from pathlib import Path
from statistics import fmean

from pyenergyplus.api import EnergyPlusAPI

from examples.plants.protocol import Connection, Description, Hour

from .envelope import Envelope, Model, add_envelope
from .equipment import Equipment, add_equipment
from .thermostat import Thermostat, ThermostatSettings

STEPS_PER_HOUR = 30
_OCCUPIED_GAINS = [3.0] * 6 + [5.5] * 3 + [4.0] * 8 + [7.0] * 5 + [4.0] * 2  # W/m², by hour
_VACANT_GAIN = 1.8


class House:
    def __init__(self, connection: Connection) -> None:
        self._connection, self._request = connection, connection.request
        options = dict(self._request.options)
        self._envelope = Envelope(**options.pop("envelope", {}))
        self._equipment = Equipment(**options.pop("equipment", {}))
        self._settings = ThermostatSettings(**options.pop("thermostat", {}))
        if options:
            raise ValueError(f"unknown tables {list(options)}; expected envelope, equipment or thermostat")
        self._api = EnergyPlusAPI()
        self._state = self._api.state_manager.new_state()
        self._temperature_variables = [
            ("Zone Air Temperature", self._envelope.storeys[0]),
            ("Site Outdoor Air Drybulb Temperature", "Environment"),
        ]
        self._hour_variables = {"power": ("Facility Total HVAC Electricity Demand Rate", "Whole Building")}
        if self._equipment.cooling_capacity:
            self._hour_variables["cooling_ratio"] = ("Cooling Coil Runtime Fraction", "cooler")
        if self._equipment.heating_capacity:
            self._hour_variables["heating_ratio"] = ("Heating Coil Runtime Fraction", "heat pump")
        if self._equipment.heater_capacity:
            self._hour_variables["heater_output"] = ("Heating Coil Heating Rate", "heater")

    def _create_model(self) -> Model:
        model, first_day = Model(), date.fromisoformat(self._request.first_day)
        last_day = first_day + timedelta(len(self._request.is_occupied) - 1)
        period = {}
        for prefix, day in (("begin", first_day), ("end", last_day)):
            period |= {
                f"{prefix}_year": day.year,
                f"{prefix}_month": day.month,
                f"{prefix}_day_of_month": day.day,
            }
        model.add_object("RunPeriod", "run", use_weather_file_daylight_saving_period="No", **period)
        model.add_object("Timestep", "timestep", number_of_timesteps_per_hour=STEPS_PER_HOUR)
        # One system step per zone step, so that a value read after the step is its mean.
        model.add_object("ConvergenceLimits", "limits", minimum_system_timestep=60 // STEPS_PER_HOUR)
        heating, cooling = self._request.initial_setpoints
        schedules = {"heating relay": heating, "cooling relay": cooling, "backup relay": 1, "gains": 4}
        for name, value in (schedules | {"always": 1}).items():  # these values hold during the warm-up
            model.add_object("Schedule:Constant", name, hourly_value=value)
        add_envelope(model, self._envelope)
        add_equipment(model, self._equipment, self._envelope)
        return model

    def _find_variable(self, name: str, key: str) -> int:
        if (handle := self._api.exchange.get_variable_handle(self._state, name, key)) < 0:
            raise LookupError(f"EnergyPlus has no variable name={name!r} for key={key!r}")
        return handle

    def _run_steps(self) -> Iterator[None]:
        """Yield whenever EnergyPlus must simulate one step."""
        exchange, state = self._api.exchange, self._state
        indoor, outdoor = (self._find_variable(*variable) for variable in self._temperature_variables)
        handles = [self._find_variable(*variable) for variable in self._hour_variables.values()]
        cooling, heating, backup, gains = (
            exchange.get_actuator_handle(state, "Schedule:Constant", "Schedule Value", name)
            for name in ("cooling relay", "heating relay", "backup relay", "gains")
        )
        thermostat = Thermostat(
            self._settings, 60 / STEPS_PER_HOUR, exchange.get_variable_value(state, indoor)
        )
        rng = random.Random(self._request.seed)
        for day in self._request.is_occupied:
            activity = rng.lognormvariate(0, 0.2)
            for is_occupied, occupied_gain in zip(day, _OCCUPIED_GAINS, strict=True):
                if (setpoints := self._connection.receive_setpoints()) is None:
                    return
                gain = occupied_gain * activity * rng.lognormvariate(0, 0.3)
                exchange.set_actuator_value(state, gains, gain if is_occupied else _VACANT_GAIN)
                temperatures, rows = [], []
                for _ in range(STEPS_PER_HOUR):
                    relays = thermostat.update_relays(*setpoints, exchange.get_variable_value(state, outdoor))
                    # An unreachable setpoint runs a stage at full capacity for the whole step.
                    exchange.set_actuator_value(state, cooling, -50 if relays.cooling else 100)
                    exchange.set_actuator_value(state, heating, 90 if relays.heating else -60)
                    exchange.set_actuator_value(state, backup, float(relays.backup))
                    yield
                    temperatures.append(exchange.get_variable_value(state, indoor))
                    thermostat.measure_temperature(temperatures[-1])
                    rows.append([exchange.get_variable_value(state, handle) for handle in handles])
                self._connection.send_message(self._create_hour(temperatures, thermostat.temperature, rows))

    def _create_hour(
        self, temperatures: list[float], sensor_temperature: float, rows: list[list[float]]
    ) -> Hour:
        means = dict(zip(self._hour_variables, map(fmean, zip(*rows, strict=True)), strict=True))
        equipment, heater_output = self._equipment, means.get("heater_output", 0.0) / 1000
        return Hour(
            temperatures,
            sensor_temperature,
            power=means["power"] / 1000,
            fuel=heater_output / equipment.furnace_efficiency if equipment.furnace_capacity else 0.0,
            cooling_ratio=means.get("cooling_ratio", 0.0),
            heating_ratio=means.get("heating_ratio", 0.0),
            backup_ratio=heater_output / equipment.heater_capacity if heater_output else 0.0,
        )

    def run_simulation(self, directory: Path) -> None:
        api, state, steps, errors = self._api, self._state, self._run_steps(), []
        has_started = False

        def resume_steps(_: object) -> None:
            try:
                if has_started:
                    next(steps)
            except StopIteration:
                api.runtime.stop_simulation(state)
            except BaseException as error:  # ctypes would print it, and continue the simulation
                errors.append(error)

        def start_steps(_: object) -> None:
            nonlocal has_started
            if not has_started and not api.exchange.warmup_flag(state):
                has_started = True
                resume_steps(state)

        for variable in (*self._temperature_variables, *self._hour_variables.values()):
            api.exchange.request_variable(state, *variable)
        api.runtime.callback_begin_zone_timestep_before_init_heat_balance(state, start_steps)
        api.runtime.callback_end_zone_timestep_after_zone_reporting(state, resume_steps)
        api.runtime.set_console_output_status(state, False)
        model_path = directory / "house.epJSON"
        model_path.write_text(json.dumps(self._create_model()))
        ratings = {name: getattr(self._equipment, name) for name in Description._fields[2:]}
        self._connection.send_message(
            Description(self._envelope.floor_area, self._envelope.estimate_heat_loss(), **ratings)
        )
        arguments = ["-w", self._request.weather_file, "-d", str(directory), str(model_path)]
        if api.runtime.run_energyplus(state, arguments):
            sys.exit((directory / "eplusout.err").read_text())
        if errors:
            raise errors[0]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as output_directory:
        House(Connection()).run_simulation(Path(output_directory))
