"""Reading EnergyPlus weather (EPW): eight header lines, then comma-separated records in standard time."""

import contextlib
import csv
import re
from datetime import datetime, timedelta, timezone
from pathlib import Path
from statistics import fmean

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.config.intervals import HOUR_SECONDS
from fleetgrad.config.tables import Row, read_lines, split_rows
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.days import Weather

_HEADER_LINE_COUNT = 8
# (field index, lowest, highest). The format marks missing values with 99.9 °C and 9999 Wh/m².
_FIELDS = {"temp_air": (6, -70, 70), "ghi": (13, 0, 2000)}
_MIN_FIELD_COUNT = 15  # one more than are read, so that a truncated value is noticed
_MAX_NIGHT_IRRADIANCE = 5.0
_MAX_ERROR_HOURS, _MAX_YEAR_ERROR_HOURS = 1.4, 0.8
"""Values at a record's end shift daylight by 0.5 h. Whole hours and the equation of time cancel in a year."""


def _parse_location(location: list[str]) -> tuple[float, float]:
    """Return (the UTC offset, the hour of solar noon). A comma in a name may have shifted the fields.

    A longitude of 0 may stand for an unknown one.
    """
    station_index = next((i for i in (6, 7) if re.fullmatch(r" *\d{5,6} *", location[i])), 5)
    latitude, longitude, hours = map(float, location[station_index + 1 : station_index + 4])
    is_near_solar_time = hours * longitude == 0 or abs((hours - longitude / 15 + 12) % 24 - 12) <= 3.5
    if not (abs(latitude) <= 90 and is_near_solar_time and -12 <= hours <= 14 and hours % 0.25 == 0):
        raise ValueError(location)
    return hours, (12 + hours - longitude / 15) % 24 if longitude else 12


def _is_daylight(irradiance_text: str) -> bool:
    """An invalid value is refused only if its hour is used."""
    with contextlib.suppress(ValueError):
        return _MAX_NIGHT_IRRADIANCE < float(irradiance_text) <= _FIELDS["ghi"][2]
    return False


class _WeatherFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        lines = read_lines(path, "latin-1")
        try:
            location, periods = (next(csv.reader([lines[index][:1000].upper()])) for index in (0, 7))
            if "LOCATION" not in location[0] or "DATA PERIODS" not in periods[0]:
                raise ValueError("other header lines")
            offset_hours, noon_hour = _parse_location(location)
            self._standard_time = timezone(timedelta(hours=offset_hours))
            self._records_per_hour = int(periods[2])
        except (IndexError, ValueError, OverflowError) as error:
            raise InputError(
                f"{path}: cannot read it as EPW weather: {'' if lines else 'the file is empty; '}expected "
                "LOCATION on line 1, with its longitude's time zone in field 9, and DATA PERIODS on line 8"
            ) from error
        self._records: dict[tuple[int, int, int], dict[int, list[Row]]] = {}
        for line_number, fields in split_rows(path, lines, ",", _HEADER_LINE_COUNT + 1):
            if len(fields) < _MIN_FIELD_COUNT or not all(text.strip().isdecimal() for text in fields[:4]):
                problem = f"expected at least {_MIN_FIELD_COUNT} fields, from year, month, day and hour"
                raise InputError(f"{path}, line {line_number}: not an EPW record; {problem}")
            year, month, day, hour = map(int, fields[:4])
            years = self._records.setdefault((month, day, hour), {})
            years.setdefault(year, []).append((line_number, fields))
        self._check_daylight(noon_hour)

    def _check_daylight(self, noon_hour: float) -> None:
        """The middle of the hours with irradiance does not depend on clouds. A polar day has none."""
        hours = [
            hour - 1 + (index + 0.5) / len(records)
            for (_, _, hour), years in self._records.items()
            for records in years.values()
            for index, (_, fields) in enumerate(records)
            if _is_daylight(fields[_FIELDS["ghi"][0]])
        ]
        if len(self._records) < 48 or not hours:
            return
        direction = np.exp(2j * np.pi * (np.array(hours) - noon_hour) / 24).mean()
        error_hours = float(np.angle(direction)) * 12 / np.pi
        max_hours = _MAX_YEAR_ERROR_HOURS if len(self._records) >= 8000 else _MAX_ERROR_HOURS
        if abs(direction) > 0.15 and abs(error_hours) > max_hours:
            raise InputError(
                f"{self._path}: its daylight is centred {error_hours:+.1f} hours from solar noon at the "
                "longitude and time zone of LOCATION; set its field 9 to the rows' zone, such as 0 for UTC"
            )

    def _find_records(self, moment: datetime, is_required: bool) -> list[Row]:
        """The year matters only if the file has the hour in several, since a typical year mixes years."""
        key = (moment.month, moment.day, moment.hour + 1)
        if key not in self._records and key[:2] == (2, 29):
            key = (2, 28, key[2])
        years = self._records.get(key, {})
        records = next(iter(years.values())) if len(years) == 1 else years.get(moment.year, [])
        description = f"month={key[0]}, day={key[1]}, hour={key[2]}"
        if is_required and not records:
            other_years = f" in {moment.year}, but in each of {sorted(years)}" if years else ""
            raise InputError(f"{self._path}: no row for {description}{other_years}")
        if is_required and len(records) != self._records_per_hour:
            raise InputError(
                f"{self._path}, line {records[-1][0]}: {len(records)} records for {description}, "
                f"but DATA PERIODS declares {self._records_per_hour}"
            )
        return records

    def _parse_field(self, record: Row, name: str) -> float:
        (line_number, fields), (index, low, high) = record, _FIELDS[name]
        try:
            if not low <= (value := float(fields[index])) <= high:
                raise ValueError(value)
        except ValueError as error:
            problem = f"{name}={fields[index]}: expected {low} to {high}"
            raise InputError(f"{self._path}, line {line_number}, {problem}") from error
        return value

    def compute_means(self, hour_start: float) -> tuple[float, float]:
        """Return the hour's (°C, W/m²). A record's temperature is the value at its end, not its mean."""
        moment = datetime.fromtimestamp(hour_start + HOUR_SECONDS / 2, self._standard_time)
        records = self._find_records(moment, is_required=True)
        previous_records = self._find_records(moment - timedelta(hours=1), is_required=False) or records
        return (
            fmean(self._parse_field(record, "temp_air") for record in (previous_records[-1], records[-1])),
            fmean(self._parse_field(record, "ghi") for record in records),
        )


def read_weather(path: Path, hour_starts: FloatArray) -> Weather:
    temperature, irradiance = np.vectorize(_WeatherFile(path).compute_means)(hour_starts)
    return Weather(temperature, irradiance / 1000)
