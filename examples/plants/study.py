"""A study file, and the cases that it defines: one for each house and season."""

import csv
import subprocess
import zlib
from dataclasses import dataclass, fields
from datetime import date, timedelta
from pathlib import Path
from typing import Annotated, Any, Literal

import numpy as np
from msgspec import Meta, structs

from fleetgrad.agent.building import Switch
from fleetgrad.config.environment import CalendarConfig
from fleetgrad.config.files import Section, convert_table, read_toml
from fleetgrad.envs.buildings.calendar import read_calendar
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.baselines import PrecoolingSchedule
from fleetgrad.estimation.building_model.days import HOURS, Days, draw_events, draw_forecast
from fleetgrad.estimation.building_model.population import Nameplate

MIN_SETPOINT, MAX_SETPOINT = 16.0, 29.0
_EPW_HEADER_LINE_COUNT = 8

Setpoint = Annotated[float, Meta(ge=MIN_SETPOINT, le=MAX_SETPOINT)]  # °C
ScheduleField = Literal[PrecoolingSchedule._fields]
NameplateField = Literal[tuple(field.name for field in fields(Nameplate))]


class Period(Section, frozen=True):
    """Days that are reported together."""

    name: str
    day_count: Annotated[int, Meta(ge=2)]
    warming: float = 0.0
    """K added to the weather file's temperatures."""


class Season(Section, frozen=True):
    """One continuous run: the training days, which are not reported, and then each period."""

    first_day: date
    is_heating: bool
    periods: Annotated[tuple[Period, ...], Meta(min_length=1)]
    training_day_count: Annotated[int, Meta(ge=3)] = 14
    schedule: dict[ScheduleField, float] | None = None
    """The output of `examples.plants.tuning`. By default, the schedule is tuned on the scenario's fleet."""

    @property
    def day_count(self) -> int:
        return self.training_day_count + sum(period.day_count for period in self.periods)

    def list_period_days(self) -> list[tuple[Period, range]]:
        ends = self.training_day_count + np.cumsum([period.day_count for period in self.periods])
        return [
            (period, range(end - period.day_count, end))
            for period, end in zip(self.periods, ends, strict=True)
        ]


class House(Section, frozen=True):
    preferred_temperature: Setpoint
    own_setpoints: tuple[Setpoint, Setpoint]
    """(heating, cooling)."""
    plant: dict[str, Any]
    vacant_hours: tuple[int, int] = (0, 0)
    """[start, end), from Monday to Friday."""
    has_manual_switch: bool = False
    """If true, only the season's equipment runs."""
    has_meter: bool = True
    nameplate: dict[NameplateField, float] = {}  # noqa: RUF012 (msgspec copies it)
    """Replaces fields of the `Nameplate` that the controller gets."""


class Study(Section, frozen=True):
    plant_module: str
    weather_file: str
    tariff_file: str
    seasons: Annotated[dict[str, Season], Meta(min_length=1)]
    houses: Annotated[dict[str, House], Meta(min_length=1)]
    gas_price: float = 0.045  # currency units per kWh of gas
    seed: Annotated[int, Meta(ge=0, lt=2**32)] = 0

    def __post_init__(self) -> None:
        names = [period.name for season in self.seasons.values() for period in season.periods]
        if len(set(names)) < len(names):
            raise ValueError(f"the period names {names} are not unique")


@dataclass(frozen=True)
class Case:
    house_name: str
    season_name: str
    house: House
    season: Season
    days: Days
    command: tuple[str, ...]
    weather_file: Path
    gas_price: float
    seed: int

    @property
    def name(self) -> str:
        return f"{self.house_name}-{self.season_name}"

    @property
    def switch(self) -> Switch:
        return ("heat" if self.season.is_heating else "cool") if self.house.has_manual_switch else "auto"


def load_study(path: Path, python: Path) -> Study:
    """File names are relative to `path`. `{site_packages}` is that of the interpreter `python`."""
    study = convert_table(read_toml(path), Study, str(path))
    command = [python, "-c", "import sysconfig; print(sysconfig.get_path('purelib'), end='')"]
    site_packages = subprocess.check_output(command, text=True)
    paths = {
        name: str(path.parent.absolute() / getattr(study, name).replace("{site_packages}", site_packages))
        for name in ("weather_file", "tariff_file")
    }
    return structs.replace(study, **paths)


def write_weather(source: Path, season: Season, path: Path) -> str:
    """Copy an EPW file with each period's warming at the same dew point. Return its standard time zone."""
    rows = list(csv.reader(source.read_text("latin-1").splitlines()))
    warming = {
        (season.first_day + timedelta(index)).timetuple()[1:3]: period.warming
        for period, indexes in season.list_period_days()
        for index in indexes
    }
    for row in filter(None, rows[_EPW_HEADER_LINE_COUNT:]):
        if change := warming.get((int(row[1]), int(row[2]))):
            if not (row[7] and row[12]):
                raise InputError(
                    f"{source} lacks the dew point or the infrared radiation, which a plant needs"
                )
            temperature = float(row[6]) + change
            dew_point = min(float(row[7]), temperature)
            # The Magnus formula, and the Stefan-Boltzmann law for the sky's infrared radiation.
            humidity = np.exp(
                17.62 * (dew_point / (243.12 + dew_point) - temperature / (243.12 + temperature))
            )
            row[6:9] = f"{temperature:.1f}", f"{dew_point:.1f}", f"{100 * humidity:.0f}"
            row[12] = f"{float(row[12]) * (1 - change / (temperature + 273.15)) ** -4:.0f}"
    with path.open("w", encoding="latin-1", newline="") as file:
        csv.writer(file).writerows(rows)
    return f"Etc/GMT{-float(rows[0][8]):+g}"


def create_cases(study: Study, python: Path, directory: Path) -> list[Case]:
    """Events are synthetic, on hot afternoons and cold mornings. The houses share them and the forecasts."""
    cases, command = [], (str(python.absolute()), "-m", study.plant_module)
    for season_name, season in study.seasons.items():
        weather_file, last_day = (
            directory / f"{season_name}.epw",
            season.first_day + timedelta(season.day_count - 1),
        )
        read_calendar(CalendarConfig("UTC", season.first_day, last_day, study.weather_file))  # validates it
        time_zone = write_weather(Path(study.weather_file), season, weather_file)
        calendar = read_calendar(
            CalendarConfig(time_zone, season.first_day, last_day, str(weather_file), study.tariff_file)
        )
        ordinals = season.first_day.toordinal() + np.arange(season.day_count)
        weather, keys = calendar.weather, ordinals.astype(np.uint64) + np.uint64(study.seed << 32)
        forecast, events = draw_forecast(weather, keys), draw_events(weather, keys, 1.0, has_heating=True)
        is_heating = np.full(season.day_count, season.is_heating)
        for name, house in study.houses.items():
            is_vacant = np.isin(HOURS, range(*house.vacant_hours)) & ((ordinals - 1) % 7 < 5)
            days = Days(weather, forecast, calendar.prices, events, ~is_vacant, is_heating)
            seed = zlib.crc32(name.encode(), study.seed)
            cases.append(
                Case(name, season_name, house, season, days, command, weather_file, study.gas_price, seed)
            )
    return cases
