"""One OCHRE house as a plant process. examples/plants/README.md shows how to run it."""

from datetime import datetime, timedelta
from pathlib import Path
from statistics import fmean

import ochre

from examples.plants.protocol import Connection, Description, Hour, Request

_INPUT_DIRECTORY = Path(ochre.__file__).parent / "defaults/Input Files"
_STEPS_PER_HOUR = 20
"""With steps of 5 minutes or more, OCHRE replaces its on/off thermostat by equipment that modulates."""
_KWH_PER_THERM = 29.307
_CEILING_HEIGHT = 2.44  # m
_TYPICAL_HEAT_LOSS = 0.002  # kW/K per m² of floor


class House:
    """Relative file names are in OCHRE's input directory. `options` are arguments of `ochre.Dwelling`."""

    def __init__(self, request: Request, hpxml_file: str, schedule_file: str, **options: object) -> None:
        self._dwelling = dwelling = ochre.Dwelling(
            start_time=datetime.fromisoformat(request.first_day),
            time_res=timedelta(hours=1) / _STEPS_PER_HOUR,
            duration=timedelta(days=len(request.is_occupied)),
            initialization_time=timedelta(days=1),
            hpxml_file=str(_INPUT_DIRECTORY / hpxml_file),
            hpxml_schedule_file=str(_INPUT_DIRECTORY / schedule_file),
            weather_file=request.weather_file,
            verbosity=0,
            save_results=False,
            seed=request.seed,
            **options,
        )
        self._zone = dwelling.envelope.indoor_zone
        self._cooler, self._heater = map(dwelling.get_equipment_by_end_use, ("HVAC Cooling", "HVAC Heating"))
        if not isinstance(self._heater, ochre.ASHPHeater | ochre.GasFurnace):
            raise ValueError(f"{hpxml_file} has a {self._heater.name}; expected a heat pump or a gas furnace")
        self._has_furnace = has_furnace = self._heater.is_gas
        area, capacity = self._zone.volume / _CEILING_HEIGHT, self._heater.capacity_list[-1] / 1000
        self.description = Description(
            floor_area=area,
            estimated_heat_loss=_TYPICAL_HEAT_LOSS * area,
            cooling_capacity=self._cooler.capacity_list[-1] / 1000,
            heating_capacity=0.0 if has_furnace else capacity,
            backup_capacity=0.0 if has_furnace else self._heater.er_capacity_rated / 1000,
            furnace_capacity=capacity if has_furnace else 0.0,
            furnace_efficiency=1 / self._heater.eir_max if has_furnace else 1.0,
        )

    def _read_equipment(self) -> tuple[float, ...]:
        """Return the last step's values of `Hour`, from `power` on."""
        cooler, heater = self._cooler, self._heater
        cooling, heating = (
            (unit.mode not in ("Off", "ER On")) * unit.speed_idx / unit.n_speeds for unit in (cooler, heater)
        )
        stages = (
            (0.0, heating) if self._has_furnace else (heating, heater.er_capacity / heater.er_capacity_rated)
        )
        fuel = heater.gas_therms_per_hour * _KWH_PER_THERM
        return cooler.electric_kw + heater.electric_kw, fuel, cooling, *stages

    def run_hour(self, heating_setpoint: float, cooling_setpoint: float) -> Hour:
        temperatures, rows = [], []
        for _ in range(_STEPS_PER_HOUR):
            self._dwelling.update(
                {
                    "HVAC Cooling": {"Setpoint": cooling_setpoint},
                    "HVAC Heating": {"Setpoint": heating_setpoint},
                }
            )
            temperatures.append(self._zone.temperature)
            rows.append(self._read_equipment())
        return Hour(temperatures, temperatures[-1], *map(fmean, zip(*rows, strict=True)))


if __name__ == "__main__":
    connection = Connection()
    house = House(connection.request, **connection.request.options)
    connection.send_message(house.description)
    while setpoints := connection.receive_setpoints():
        connection.send_message(house.run_hour(*setpoints))
