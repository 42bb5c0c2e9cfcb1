"""Writes a text to a file, and reads it with the product's reader."""

from datetime import date, timedelta

import numpy as np

from fleetgrad.config.environment import CalendarConfig, FileFormat
from fleetgrad.envs.buildings.calendar import read_calendar
from fleetgrad.envs.buildings.nameplate_file import read_nameplates
from fleetgrad.reports.rollout.meter_file import read_meter_file
from fleetgrad.reports.rollout.meter_format import MeterFormat


class InputFiles:
    def __init__(self, directory, time_zone="America/Denver", first_day=date(2026, 7, 13)):
        self._path, self._days = directory / "input.csv", (time_zone, first_day, first_day + timedelta(4))

    def _write_text(self, text):
        self._path.write_text(text)
        return self._path

    def create_config(self, key, text, **settings):
        return CalendarConfig(*self._days, **{key: str(self._write_text(text))}, **settings)

    def read_prices(self, text, price_unit="", **settings):
        """Return the prices with shape (24, days)."""
        settings = {"price_unit": price_unit, "tariff_format": FileFormat(**settings)}
        return read_calendar(self.create_config("tariff_file", text, **settings)).prices

    def read_event_hours(self, text, **settings):
        """Return the hours from the first midnight."""
        config = self.create_config("events_file", text, events_format=FileFormat(**settings))
        return np.flatnonzero(read_calendar(config).events.is_active.T).tolist()

    def read_meters(self, text, **settings):
        return read_meter_file(self._write_text(text), self._days[0], MeterFormat(**settings))

    def read_floor_areas(self, text):
        return read_nameplates(self._write_text(text)).floor_area.tolist()
