from datetime import date
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load, save

from fleetgrad.config.environment import CalendarConfig, EnvironmentConfig, FileFormat
from fleetgrad.envs.buildings.calendar import Calendar, compute_hour_starts, read_calendar, resample_calendar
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
    previous_fields = WEATHER_LINES[WEATHER_LINES.index(",".join(fields)) - 1].split(",")
    assert weather.temperature[13, 0] == (float(previous_fields[6]) + float(fields[6])) / 2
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


@pytest.mark.parametrize(
    ("path", "shift_hours"),
    [(WEATHER_PATH, 7), (WEATHER_PATH, -2), (WEATHER_PATH.parents[2] / "scenarios/year/weather.epw", 1)],
)
def test_weather_whose_daylight_contradicts_its_zone_is_refused(read_file, path, shift_hours):
    """user-6 (0.8.0)."""
    lines = [line.split(",") for line in path.read_text().splitlines()]
    read_file("weather_file", "\n".join(map(",".join, lines)))
    for fields, irradiance in zip(lines[8:], np.roll([f[13] for f in lines[8:]], shift_hours), strict=True):
        fields[13] = irradiance
    with pytest.raises(InputError, match="hours from solar noon"):
        read_file("weather_file", "\n".join(map(",".join, lines)))


@pytest.mark.parametrize("minute", [34, 54, 59])
def test_tariff_may_change_at_any_minute(read_file, minute):
    """user-9 (0.8.0)."""
    text = f"start,end,price\n01:{minute},07:{minute},0.1\n07:{minute},01:{minute},0.4\n"
    prices = read_file("tariff_file", text).prices
    np.testing.assert_allclose(prices[[1, 7], 0], [0.1 + 0.005 * minute, 0.4 - 0.005 * minute])


def test_uncovered_time_of_a_weekly_tariff_is_named(read_file):
    """user-14 (0.8.0)."""
    text = "days,start,end,price\nMon-Fri,07:00,19:00,0.2\nMon-Fri,19:00,07:00,0.1\nSat-Sun,00:00,24:00,0.1\n"
    with pytest.raises(InputError, match="begins after Monday 00:00"):
        read_file("tariff_file", text)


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
        ("tariff_file", "16:00,$2\nstart,price\n19:00,1", "line 1: .* above the header"),
        ("events_file", "2026-07-03 16:00,2026-07-03 18:00\nstart,end", "line 1: .* above the header"),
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
        set(map(tuple, task.create_problem(population, indexes, indexes).days.weather.irradiance.T))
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


PEAK_DAY = [0.1] * 16 + [0.4] * 3 + [0.1] * 5
HOURLY_ROWS = [(day, hour, PEAK_DAY[hour]) for day in range(2, 12) for hour in range(24)]


def format_hourly_rows(header, template, rows=HOURLY_ROWS):
    lines = [template.format(d=d, h=h, e=h + 1, kwh=price, mwh=round(1000 * price)) for d, h, price in rows]
    return "\n".join([header, *lines])


@pytest.mark.parametrize(
    ("text", "settings"),
    [
        ("Start Time,Price ($/kWh)\n00:00,0.1\n16:00,0.4\n19:00,0.1\n24:00,0.1", {}),
        ("start,Price in EUR/MWh\n16:00,400\n19:00,100", {}),
        ("start,price,currency\n16:00,40,GBp\n19:00,0.1,GBP", {}),
        ("start,price (MWh)\n16:00,400\n19:00,100", {}),
        ("start,price in cents per MWh\n16:00,40000\n19:00,10000", {}),
        (format_hourly_rows("end,price", "{h}:59,{kwh}", HOURLY_ROWS[:24]), {}),
        ("HourUTC,price\n22:00,0.4\n01:00,0.1", {"tariff_format": FileFormat({"start": "HourUTC"})}),
        ("start,price (¢)\n16:00,40\n19:00,10", {}),
        ("start,price,unit\n16:00,400,EUR/MWh\n19:00,10,ct/kWh", {}),
        ("start,price,note,zone\n16:00,400,peak,DE\n19:00,100,,DE", {"price_unit": "USD per MWh"}),
        ("start,end,price\n16:00,19:00,0.4\n19:00,16:00,0.1", {}),
        ("from,to,rate\n00:00,15:59,0.1\n16:00,18:59:59,0.4\n19:00,23:59,0.1", {}),
        ("start,price\n00:00-16:00,0.1\n16:00-19:00,0.4\n19:00-24:00,0.1", {}),
        ("Start (UTC),price\n22:00,0.4\n01:00,0.1", {}),
        ("start,price\n15:00,0.4\n18:00,0.1", {"tariff_format": FileFormat(time_zone="America/Phoenix")}),
        (format_hourly_rows("end,price", "{e}:00,{kwh}", HOURLY_ROWS[:24]), {}),
        (format_hourly_rows("date,start,price", "2026-07-{d:02},{h}:00,{kwh}"), {}),
        (
            format_hourly_rows(
                "start,price\n2026-03-08 02:00,\n2026-11-01 01:00,-", "2026-7-{d} {h}:00,{kwh}"
            ),
            {},
        ),
        (
            format_hourly_rows(
                "Delivery Date,Hour Ending,Hub,LMP", "2026-7-{d},{e},N,{mwh}\n2026-7-{d},{e},S,7"
            ),
            {"price_unit": "$/MWh", "tariff_format": FileFormat({"price": "LMP"}, select={"Hub": "N"})},
        ),
        (
            format_hourly_rows(
                "MTU (MST/MDT),Day-ahead [EUR/MWh]", "{d}.07.2026 {h}:00 - {d}.07.2026 {e}:00,{mwh}"
            ),
            {"tariff_format": FileFormat({"start": "MTU (MST/MDT)", "price": "Day-ahead [EUR/MWh]"})},
        ),
    ],
    ids=lambda value: str(value)[:30],
)
def test_tariff_exports_give_the_same_prices(read_file, text, settings):
    np.testing.assert_array_equal(read_file("tariff_file", text, **settings).prices.T, [PEAK_DAY] * 10)


def test_weekday_column_limits_the_peak_to_its_days(read_file):
    text = "days,start,price\nMon-Fri,16:00,0.4\nweekdays,19:00,0.1\nSat/Sun,00:00,0.1"
    peaks = read_file("tariff_file", text).prices[16]
    assert peaks.tolist() == [0.4] * 2 + [0.1] * 2 + [0.4] * 5 + [0.1]  # 2 July 2026 is a Thursday


def test_daily_tariff_follows_the_wall_clock_when_daylight_saving_starts(read_file):
    days = {"first_day": date(2026, 3, 8), "last_day": date(2026, 3, 12), "price_unit": "$/kWh"}
    prices = read_file("tariff_file", "start,price\n02:30,9\n03:00,1\n15:00,2", **days).prices
    assert prices[:, 0].tolist() == [2] * 2 + [1] * 12 + [2] * 10
    text = format_hourly_rows("start,price", "{h}:00,{h}", HOURLY_ROWS[:24])
    assert read_file("tariff_file", text, **days).prices[:, 0].tolist() == [0, 1, *range(3, 24), 0]


@pytest.mark.parametrize("columns", [("start", ""), ("start,end", ",{e}:00")])
def test_repeated_hour_needs_chronological_rows(read_file, columns):
    days = {"first_day": date(2026, 11, 1), "last_day": date(2026, 11, 5), "price_unit": "$/kWh"}
    rows = sorted([(1, 1, 99)] + [(day, hour, hour) for day in range(1, 6) for hour in range(24)])
    layout = (columns[0] + ",price", "2026-11-{d} {h}:00" + columns[1] + ",{kwh}")
    prices = read_file("tariff_file", format_hourly_rows(*layout, rows), **days).prices
    assert prices[:4, 0].tolist() == [0, 1, 99, 2]
    with pytest.raises(InputError, match="occurs twice"):
        read_file("tariff_file", format_hourly_rows(*layout, rows[::-1]), **days)


def test_hourly_series_may_omit_repeated_prices_but_not_its_end_or_a_day(read_file):
    def read_rows(rows):
        return read_file("tariff_file", format_hourly_rows("start,price", "2026-7-{d} {h}:00,{kwh}", rows))

    for rows in (HOURLY_ROWS[:25] + HOURLY_ROWS[29:], [row for row in HOURLY_ROWS if row[1] in (0, 16, 19)]):
        np.testing.assert_array_equal(read_rows(rows).prices.T, [PEAK_DAY] * 10)
    for rows in (HOURLY_ROWS[:-5], HOURLY_ROWS[:48] + HOURLY_ROWS[72:], [(1, 0, 1), *HOURLY_ROWS[24:]]):
        with pytest.raises(InputError, match="rows are missing"):
            read_rows(rows)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("start,end,price\n16:00,19:00,0.4", "no row has a price"),
        ("start,end,price\n00:00,24:00,0.1\n16:00,19:00,0.4", "line 3.*line 2 has another price"),
        (format_hourly_rows("start,price", "{e}:00,1", HOURLY_ROWS[:24]), "line 25.*hour-ending"),
        (format_hourly_rows("start,price", "2026-7-{d} {e}:00,1"), "line 25.*hour-ending"),
        ("date,start,price\n2026-07-03,16:00,0.4\n2026-07-03,19:00,0.1", "ends before last_day"),
        ("weekday,start,price\nMon-Fri,16:00,0.4", "no row has weekday=saturday"),
        ("weekday,start,price\n1,16:00,0.4", "expected days of the week"),
        ("start,price,season\n16:00,0.4,high", "may change the meaning of a row: season"),
        ("start,price,Tag\n16:00,0.4,Montag\n19:00,0.1,Freitag", r'ignored_columns = \["tag"\]'),
        ("start,price,note\n16:00,0.4,weekdays only", "may change the meaning of a row: note"),
        ("start,price,unit\n16:00,4,$/therm", "unknown unit 'therm'"),
        ("start,price ($/kWh),unit\n16:00,4,$/MWh", "units disagree"),
        ("start,price,unit\n16:00,4,", "ambiguous.*price_unit"),
        ("start,price,unit\n16:00,1,\n19:00,1,$/MWh", "no energy unit"),
        ("All times are UTC\nstart,price\n16:00,4", "names the zone utc"),
        (",start,price\n2026-07-03,16:00,4", "'2026-07-03' has no header"),
        ("start,end_date,price\n16:00,2026-07-03,4", "end_date needs an `end`"),
        ("start,price,rate\n16:00,4,5", "price, rate could be the price"),
        ("time,lmp\n16:00,4", "set `columns` in environment.calendar.tariff_format"),
    ],
    ids=lambda value: value[:30],
)
def test_ambiguous_tariff_is_refused(read_file, text, message):
    with pytest.raises(InputError, match=message):
        read_file("tariff_file", text)


def test_price_column_with_another_name_needs_a_unit(read_file):
    with pytest.raises(InputError, match=r"ambiguous.*price_unit"):
        read_file("tariff_file", "start,lmp\n16:00,40", tariff_format=FileFormat({"price": "lmp"}))


@pytest.mark.parametrize(
    "reason", ["Maximum Generation Emergency", "Low wind generation", "Exported from portal"]
)
def test_direction_word_in_a_description_refuses_a_tariff_but_not_an_event(read_file, reason):
    events = read_file("events_file", f"start,end,reason\n2026-07-03 16:00,2026-07-03 17:00,{reason}").events
    assert np.argwhere(events.is_active).tolist() == [[16, 1]]
    with pytest.raises(InputError, match="meaning of a row: reason"):
        read_file("tariff_file", f"start,price,reason\n00:00,0.1,{reason}")


def test_event_export_applies_date_status_and_announcement(read_file):
    text = (
        "Event ID,Event Date,Start Time,End Time,announced_at,Status\n"
        "1,2026-07-03,4:00 PM,6:00 PM,2026-07-03 09:00,Completed\n"
        "2,2026-07-04,4:00 PM,6:00 PM,2026-07-04 09:00,Cancelled\n"
        "3,2026-07-05,11:00 PM,1:00 AM,,active\n"
    )
    events = read_file("events_file", text).events
    assert np.argwhere(events.is_active.T).tolist() == [[1, 16], [1, 17], [3, 23], [4, 0]]
    assert events.announcement_hour[[1, 3]].tolist() == [9, 0]
    with pytest.raises(InputError, match="line 4, status='test'"):
        read_file("events_file", text.replace("active", "test"))
    assert not read_file("events_file", "start,end,announced\n").events.is_active.any()


def format_weather(temperature_by_year, irradiances=(500,)):
    records = [
        f"{year},7,{day},{hour},0,?,{temperature},0,0,0,0,0,0,{irradiance},0,0"
        for year, temperature in temperature_by_year.items()
        for day in range(1, 12)
        for hour in range(1, 25)
        for irradiance in irradiances
    ]
    return "\n".join([*WEATHER_LINES[:7], f"DATA PERIODS,1,{len(irradiances)}", *records])


def test_weather_averages_records_of_the_calendars_year(read_file):
    weather = read_file("weather_file", format_weather({2026: 30, 2027: 20}, (900, 300))).weather
    assert (set(weather.temperature.flat), set(weather.irradiance.flat)) == ({30}, {0.6})


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "the file is empty"),
        (format_weather({2026: 30}).replace(",-7.0,", ",7.0,"), "longitude's time zone"),
        (format_weather({2024: 30, 2025: 20}), r"in 2026, but in each of \[2024, 2025\]"),
        (format_weather({2026: 30}, (1, 2)).replace("PERIODS,1,2", "PERIODS,1,1"), "2 records for month=7"),
    ],
    ids=lambda value: value[:20],
)
def test_unusable_weather_is_refused(read_file, text, message):
    with pytest.raises(InputError, match=message):
        read_file("weather_file", text)


@pytest.mark.parametrize(("city", "elevation"), [("Denver", ""), ("Denver", "1600,BSk"), ("Denver, CO", "9")])
def test_weather_time_zone_is_the_ninth_field(read_file, city, elevation):
    location = ",".join(["LOCATION", city, *WEATHER_LINES[0].split(",")[2:9], elevation])
    expected = read_file("weather_file", "\n".join(WEATHER_LINES)).weather
    np.testing.assert_array_equal(
        read_file("weather_file", "\n".join([location, *WEATHER_LINES[1:]])).weather, expected
    )
    with pytest.raises(InputError, match="time zone in field 9"):
        read_file("weather_file", "\n".join(["LOCATION,A,-,-,-,725650,50,8,,9", *WEATHER_LINES[1:]]))


LOCAL_EVENT, UTC_EVENT = "2026-07-03 16:00,2026-07-03 17:00", "2026-07-03 22:00,2026-07-03 23:00"


@pytest.mark.parametrize(
    ("text", "time_zone"),
    [
        ("start,end\n20260703220000Z,20260703230000Z", ""),
        ("start,end\n202607031600,2026070317", ""),
        ("start,end\n2026-07-03 4:00 p.m.,2026-07-03 5 P.M.", ""),
        ("date,start,end\n2026-07-03,4 p.m.,5:00p.m", ""),
        ("start,end\n2026-07-03T16:00-06:00,2026-07-03 17:00", ""),
        (f"Start (UTC),End\n{UTC_EVENT}", "UTC"),
        (f"Start (UTC),End (UTC)\n{UTC_EVENT}", "America/Chicago"),
        (f"Start (MT),End\n{LOCAL_EVENT}", ""),
        *(
            (f"{title}\nstart,end\n{LOCAL_EVENT}", "")
            for title in ("Mountain Time", "Times in UTC-06:00", "America/Boise", "Address,1 EST RD CT")
        ),
    ],
)
def test_event_spellings_give_the_same_hour(read_file, text, time_zone):
    events = read_file("events_file", text, events_format=FileFormat(time_zone=time_zone)).events
    assert np.argwhere(events.is_active).tolist() == [[16, 1]]


@pytest.mark.parametrize("zone", ["PDT", "PT", "America/Los_Angeles", "US/Pacific", "Pacific Time", "UTC-7"])
@pytest.mark.parametrize(
    ("template", "message"),
    [
        ("Times in {zone}\nstart,end\n{event}", "names the zone"),
        ("start,end,Zone\n{event},{zone}", "meaning of a row: zone"),
        (",start,end\n{zone},{event}", "has no header"),
    ],
)
def test_other_time_zone_is_refused_wherever_it_is_stated(read_file, template, message, zone):
    with pytest.raises(InputError, match=message):
        read_file("events_file", template.format(zone=zone, event=LOCAL_EVENT))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (f"Start (UTC),End\n{UTC_EVENT}", "end would be read in MDT"),
        ("start,end\n2026-07-03 22:00 UTC,2026-07-03 23:00", "line 2, end=.*UTC offset"),
        ("start,end\n2026-07-03 10:00,2026-07-03 23:00 UTC", "line 2, start=.*UTC offset"),
        ("date,start,end\n2026-07-03T00:00Z,22:00,23:00", "line 2, start=.*UTC offset"),
        ("start,end\n2026-07-03+02:00,2026-07-04+02:00", "a UTC offset without a time"),
        ("date,start,end\n2026-07-03,4:00,7:00 PM", "line 2, start='4:00': add AM or PM"),
    ],
)
def test_zone_or_meridiem_of_only_one_time_is_refused(read_file, text, message):
    with pytest.raises(InputError, match=message):
        read_file("events_file", text)


@pytest.mark.parametrize(
    ("key", "text"),
    [
        ("tariff_file", "start,price\n00:00,0\n23:00,1"),
        ("tariff_file", "start,end,price\n2026-10-01,2026-11-01 23:00,0\n2026-11-01 23:00,2026-12-01,1"),
        ("events_file", "start,end\n2026-11-01 23:00,2026-11-02 00:00"),
    ],
)
def test_last_day_includes_its_25th_hour(read_file, key, text):
    days = {"first_day": date(2026, 10, 28), "last_day": date(2026, 11, 1)}
    config = CalendarConfig(**DAYS | days)
    starts = compute_hour_starts(config).max() + np.array([0, 3600])
    prices, events = resample_calendar(config, read_file(key, text, **days), starts, 3600)
    assert (prices if key == "tariff_file" else events).tolist() == [0, 1]
