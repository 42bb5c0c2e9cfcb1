"""Each way of writing the times around a change of the clocks gives the values that UTC offsets give."""

from datetime import UTC, date, datetime, time, timedelta
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from fleetgrad.errors import InputError
from tests.config.input_files import InputFiles

CHANGES = [
    ("America/New_York", date(2026, 3, 7)),
    ("America/New_York", date(2026, 10, 31)),
    ("Europe/Berlin", date(2026, 3, 28)),
    ("Europe/Berlin", date(2026, 10, 24)),
    ("Australia/Sydney", date(2026, 10, 3)),
    ("Europe/London", date(2026, 10, 24)),
]
LAYOUTS = {
    "wall_clock_end": ("end", "{end:%F %R}"),
    "hour_ending": ("end", "{unchanged_end:%F %R}"),
    "start_and_end": ("start,end", "{start:%F %R},{end:%F %R}"),
    "labelled_start": ("start", "{start:%F %R %Z}"),
    "labelled_end": ("end", "{end:%F %R (%Z)}"),
    "labelled_range": ("start", "{start:%d/%m/%Y %T}{start_label} - {end:%d/%m/%Y %T}{end_label}"),
}
OFFSETS = ("start", "{start:%FT%T%z}")


def format_times(zone_name, first_day, minutes, template):
    zone, step = ZoneInfo(zone_name), timedelta(minutes=minutes)
    first = datetime.combine(first_day, time(), zone).astimezone(UTC)

    def get_label(value):
        offsets = {(value + timedelta(hours=hours)).astimezone(zone).utcoffset() for hours in (-1, 1)}
        return f" ({value.astimezone(zone):%Z})" * (len(offsets) > 1)

    for start in (first + index * step for index in range(122 * 60 // minutes)):
        local = start.astimezone(zone)
        yield template.format(
            start=local,
            end=(start + step).astimezone(zone),
            unchanged_end=local + step,
            start_label=get_label(start),
            end_label=get_label(start + step),
            utc=start,
            utc_end=start + step,
        )


def format_meters(change, minutes, header, template):
    times = list(format_times(*change, minutes, template))
    rows = (f"\n{name},{text},{1 + index % 7 / 20}" for name in "abc" for index, text in enumerate(times))
    return f"meter,{header},kwh{''.join(rows)}"


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("minutes", [60, 30])
def test_layouts_give_the_same_prices(tmp_path, change, minutes):
    def read_prices(header, template):
        rows = (f"\n{text},{i / 1000}" for i, text in enumerate(format_times(*change, minutes, template)))
        return InputFiles(tmp_path, *change).read_prices(f"{header},price{''.join(rows)}", is_day_first=True)

    expected = read_prices(*OFFSETS)
    for name, layout in LAYOUTS.items():
        np.testing.assert_array_equal(read_prices(*layout), expected, name)


@pytest.mark.parametrize("change", CHANGES[:4])
@pytest.mark.parametrize("minutes", [60, 30])
def test_layouts_give_the_same_readings_outside_the_repeated_hour(tmp_path, change, minutes):
    def read_energies(layout):
        text = format_meters(change, minutes, *layout)
        readings = InputFiles(tmp_path, *change).read_meters(text, is_day_first=True)
        return set(zip(readings.starts, readings.energy_kwh[0], strict=True))

    expected = read_energies(OFFSETS)
    for name, layout in LAYOUTS.items():
        actual = read_energies(layout)
        assert actual <= expected, name
        assert len(expected - actual) <= (120 // minutes + 1) * (change[1].month == 10), name


@pytest.mark.parametrize("change", CHANGES[:2])
@pytest.mark.parametrize("minutes", [60, 30])
@pytest.mark.parametrize(
    "layout",
    [("start", "{utc:%F %R}"), ("end", "{utc_end:%F %R}"), ("start,end", "{utc:%F %R},{utc_end:%F %R}")],
)
def test_clock_without_daylight_saving_is_refused_until_the_option_is_set(tmp_path, change, minutes, layout):
    files, text = InputFiles(tmp_path, *change), format_meters(change, minutes, *layout)
    with pytest.raises(InputError, match=r"daylight saving.*set `time_zone`"):
        files.read_meters(text)
    expected, actual = (
        files.read_meters(format_meters(change, minutes, *OFFSETS)),
        files.read_meters(text, time_zone="UTC"),
    )
    np.testing.assert_array_equal(actual.starts, expected.starts)
    with pytest.raises(InputError, match=r"daylight saving|occurs twice|no row has a price"):
        files.read_prices(
            f"{layout[0]},price\n" + ",1\n".join([*format_times(*change, minutes, layout[1]), ""])
        )


def test_zeros_in_the_skipped_hour_and_a_sum_in_the_repeated_hour_are_local_times(tmp_path):
    for day, odd_hour, odd_kwh in (("03-08", 2, 0), ("11-01", 1, 2)):
        rows = (
            f"\n{n},2026-{day} {h}:00,{odd_kwh if h == odd_hour else 1}" for n in "abc" for h in range(24)
        )
        assert InputFiles(tmp_path).read_meters(f"meter,start,kwh{''.join(rows)}").energy_kwh.shape == (3, 23)


def test_standard_time_label_in_summer_is_refused_until_the_option_is_set(tmp_path):
    text = "start,end\n2026-07-13 16:00 MST,2026-07-13 17:00 MST"
    with pytest.raises(InputError, match=r"MST is ambiguous.*set `time_zone`"):
        InputFiles(tmp_path).read_event_hours(text)
    assert InputFiles(tmp_path).read_event_hours(text, time_zone="Etc/GMT+7") == [17]


def test_error_names_the_row_that_is_not_a_range(tmp_path):
    with pytest.raises(InputError, match=r"line 3.*expected a range"):
        InputFiles(tmp_path).read_prices("start,price\n00:00-16:00,0.1\n16:00-,0.4")


def test_range_may_have_utc_offsets_as_labels(tmp_path):
    rows = [
        "2026-07-13 00:00 (UTC-6) - 2026-07-13 23:00 (UTC+1),0.1",
        "2026-07-13 16:00 - 2026-07-18 00:00,0.4",
    ]
    prices = InputFiles(tmp_path).read_prices("\n".join(["start,price", *rows]))
    assert prices[14:18, 0].tolist() == [0.1, 0.1, 0.4, 0.4]
