"""One of OCHRE's houses, an hour at a time. It needs only OCHRE's virtual environment.

As a program, it takes the arguments of `House`, prints `House.description`, and then answers each line of
setpoints on standard input with the result of `House.run_hour`. Every answer is one line of JSON.
"""

import contextlib
import json
import sys
from datetime import datetime, timedelta
from pathlib import Path
from zoneinfo import ZoneInfo

import ochre

OCHRE_DEFAULTS = Path(ochre.__file__).parent / "defaults"
WEATHER_FILE = str(OCHRE_DEFAULTS / "Weather/USA_CO_Denver.Intl.AP.725650_TMY3.epw")
STEPS_PER_HOUR = 6


class House:
    def __init__(self, name, first_day, day_count):
        input_directory = OCHRE_DEFAULTS / "Input Files"
        midnight = datetime.fromisoformat(str(first_day))
        with contextlib.redirect_stdout(sys.stderr):
            self._dwelling = ochre.Dwelling(
                # OCHRE runs in standard time, an hour behind the calendar's summer time.
                start_time=midnight - ZoneInfo("America/Denver").dst(midnight),
                time_res=timedelta(hours=1) / STEPS_PER_HOUR,
                duration=timedelta(days=int(day_count)),
                initialization_time=timedelta(days=3),
                hpxml_file=str(input_directory / f"{name}.xml"),
                hpxml_schedule_file=str(input_directory / f"{name.partition('-')[0]}_schedule.csv"),
                weather_file=WEATHER_FILE,
                verbosity=7,
                save_results=False,
                seed=1,
            )
        self._zone = self._dwelling.envelope.indoor_zone
        cooler = self._dwelling.get_equipment_by_end_use("HVAC Cooling")
        self.description = {
            "weather_file": WEATHER_FILE,
            "floor_area": self._zone.volume / 2.44,  # 8 ft ceilings
            "capacity": cooler.capacity_list[-1] / 1000,
            "rated_power": cooler.capacity_list[-1] * cooler.eir_list[-1] / 1000,
            "indoor_temperature": self._zone.temperature,
        }
        heater = self._dwelling.get_equipment_by_end_use("HVAC Heating")
        if isinstance(heater, ochre.ASHPHeater):
            self.description |= {
                "heating_capacity": heater.capacity_list[-1] / 1000,
                "rated_heating_power": heater.capacity_list[-1] * heater.eir_list[-1] / 1000,
                "backup_capacity": heater.er_capacity_rated / 1000,
            }

    def run_hour(self, setpoint, heating_setpoint=10.0):
        """Return the temperatures of each step and at the end, and the mean power and cooling in kW."""
        control = {"HVAC Cooling": {"Setpoint": setpoint}, "HVAC Heating": {"Setpoint": heating_setpoint}}
        with contextlib.redirect_stdout(sys.stderr):
            results = [self._dwelling.update(control) for _ in range(STEPS_PER_HOUR)]

        def compute_mean(name):
            return sum(result.get(name, 0.0) for result in results) / STEPS_PER_HOUR

        return {
            "temperatures": [result["Temperature - Indoor (C)"] for result in results],
            "indoor_temperature": self._zone.temperature,
            "power": compute_mean("HVAC Cooling Electric Power (kW)"),
            "cooling": compute_mean("HVAC Cooling Delivered (W)") / 1000,
            "heating_power": compute_mean("HVAC Heating Electric Power (kW)"),
            "backup_power": max(compute_mean("HVAC Heating ER Power (kW)"), 0.0),  # a part of heating_power
        }


if __name__ == "__main__":
    house = House(*sys.argv[1:])
    print(json.dumps(house.description), flush=True)
    for line in sys.stdin:
        print(json.dumps(house.run_hour(*map(float, line.split()))), flush=True)
