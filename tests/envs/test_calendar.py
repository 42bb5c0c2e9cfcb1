from datetime import date
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load, save

from fleetgrad.config.environment import CalendarConfig, EnvironmentConfig
from fleetgrad.envs.buildings.calendar import Calendar, read_calendar
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError

WEATHER_PATH = Path(__file__).parents[2] / "examples/own_calendar/weather.epw"
WEATHER_LINES = WEATHER_PATH.read_text().splitlines()
DAYS = {"time_zone": "America/Denver", "first_day": date(2026, 7, 2), "last_day": date(2026, 7, 11)}


@pytest.fixture
def read_file(tmp_path):
    def read(key, text, **changes):
        (tmp_path / "input").write_text(text)
        return read_calendar(CalendarConfig(**DAYS | changes | {key: str(tmp_path / "input")}))

    return read


def test_weather_is_shifted_from_standard_time_to_daylight_saving_time():
    weather = read_calendar(CalendarConfig(**DAYS, weather_file=str(WEATHER_PATH))).weather
    # 13:00 to 14:00 MDT is 12:00 to 13:00 MST, which EPW numbers as hour 13.
    fields = next(line.split(",") for line in WEATHER_LINES if line.split(",")[1:4] == ["7", "2", "13"])
    assert weather.temperature[13, 0] == float(fields[6])
    assert weather.irradiance[13, 0] == float(fields[13]) / 1000


def test_missing_weather_names_the_line_or_the_hour(read_file):
    lines = [line.split(",") for line in WEATHER_LINES]
    lines[49][6] = "99.9"
    with pytest.raises(InputError, match=r"line 50, temp_air=99\.9"):
        read_file("weather_file", "\n".join(map(",".join, lines)))
    with pytest.raises(InputError, match="no row for month=7, day=12"):
        read_file("weather_file", "\n".join(WEATHER_LINES), last_day=date(2026, 7, 13))
    with pytest.raises(InputError, match="cannot read it as EPW"):
        read_file("weather_file", "start,price\n")


def test_daily_tariff_repeats_and_averages_within_the_hour(read_file):
    prices = read_file("tariff_file", "start,price\n21:00,0.1\n15:30,0.3\n").prices
    expected = np.array([0.1] * 15 + [0.2] + [0.3] * 5 + [0.1] * 3)
    np.testing.assert_array_equal(prices, np.tile(expected[:, None], 10))


def test_dated_tariff_converts_offsets_to_local_hours(read_file):
    text = "start,price\n2026-07-01,0.1\n2026-07-03T22:00Z,-0.4\n2026-07-03 17:00,0.1\n2026-07-11,0.1\n"
    prices = read_file("tariff_file", text).prices
    assert np.argwhere(prices != 0.1).tolist() == [[16, 1]]
    assert prices[16, 1] == -0.4


def test_event_covers_every_hour_that_it_overlaps(read_file):
    text = "start,end,announced\n2026-07-03 16:30,2026-07-03 19:00,2026-07-03 09:00\n"
    events = read_file("events_file", text).events
    assert np.argwhere(events.is_active).tolist() == [[16, 1], [17, 1], [18, 1]]
    assert events.announcement_hour[1] == 9


@pytest.mark.parametrize(
    ("key", "text", "message"),
    [
        ("tariff_file", "start,price\n", "no rows"),
        ("tariff_file", "start,price\n2026-07-03,1\n2026-07-12,1\n", "line 2.*begins after"),
        ("tariff_file", "start,price\n2026-07-01,1\n2026-07-05,1\n", "line 3.*ends before last_day"),
        ("tariff_file", "start,price\n08:00,1\n8:00,2\n", "line 3.*line 2 has another price"),
        ("tariff_file", "start,price\n08:00,1\n2026-07-05,2\n", "line 3.*expected a time of day"),
        ("events_file", "start,end\n2026-07-03 16:00,2026-07-03 15:00\n", "line 2, end=.*not after start"),
        ("events_file", "start,end,announced\n2026-07-03,2026-07-04,2026-07-05\n", "line 2, announced="),
        ("events_file", "start,end\n2025-07-03 16:00,2025-07-03 18:00\n", "none of its 1 events"),
    ],
)
def test_inconsistent_file_names_the_cause(read_file, key, text, message):
    with pytest.raises(InputError, match=message):
        read_file(key, text)


def test_unknown_time_zone_is_refused():
    with pytest.raises(InputError, match="time_zone='Denver'"):
        read_calendar(CalendarConfig(**DAYS | {"time_zone": "Denver"}))


def test_evaluation_days_are_never_used_for_training():
    task = create_task(EnvironmentConfig(calendar=CalendarConfig(**DAYS, weather_file=str(WEATHER_PATH))))
    indexes = np.arange(300)
    fleet, simulator, evaluation = (
        set(map(tuple, task.create_problem(population, indexes, indexes).days.weather.temperature.T))
        for population in ("fleet", "simulator", "evaluation")
    )
    assert (len(fleet), len(evaluation)) == (8, 2)
    assert fleet == simulator
    assert not fleet & evaluation


def test_task_from_serialized_calendar_reads_no_file():
    files = {f"{name}_file": str(WEATHER_PATH.with_name(f"{name}.csv")) for name in ("tariff", "events")}
    config = CalendarConfig(**DAYS, **files, weather_file=str(WEATHER_PATH))
    calendar = Calendar.from_arrays(load(save(read_calendar(config).to_arrays())))
    restored = create_task(EnvironmentConfig(calendar=CalendarConfig(**DAYS, tariff_file="absent")), calendar)
    indexes = np.arange(20)
    expected, actual = (
        task.create_problem("fleet", indexes, indexes).compute_schedule_returns(np.zeros((24, 20)))
        for task in (create_task(EnvironmentConfig(calendar=config)), restored)
    )
    np.testing.assert_array_equal(actual, expected)
