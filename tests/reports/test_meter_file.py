from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

from fleetgrad.errors import InputError
from fleetgrad.reports.rollout.meter_file import read_meter_file
from fleetgrad.reports.rollout.meter_format import MeterFormat


@pytest.fixture
def read_text(tmp_path):
    def read(text, **settings):
        (tmp_path / "meters.csv").write_text(text)
        return read_meter_file(tmp_path / "meters.csv", "America/Denver", MeterFormat(**settings))

    return read


@pytest.mark.parametrize(
    ("text", "settings"),
    [
        ("meter,start,kwh\nb,2026-07-14 16:15,2\na,2026-07-14 16:00,0.5\na,2026-07-14 16:15,n/a", {}),
        (
            "\ufeffName:;Export\r\n\r\nMeter ID;Date;Start Time;End Time;Usage;Units\r\n"
            "a;14.07.2026;16:00;16:14;0,5;kWh\r\n\r\n;;;;;\r\n \r\n"
            "Meter ID;Date;Start Time;End Time;Usage;Units\r\n b ;14.07.2026;16:15;16:29;2000;Wh\r\n",
            {},
        ),
        ("name,end,kwh\na,2026-07-14 16:14,0.5\nb,2026-07-14 16:29:59,2", {}),
        ("name,Interval End (UTC),Demand (kW)\na,2026-07-14 22:15,2\nb,2026-07-14 22:30,8", {}),
        (
            "SP,Read,Qty,Channel\na,7/14/2026 4:00 PM,500,E1\nb,7/14/2026 4:15 PM,2000,E1\nb,none,x,B1",
            {
                "columns": {"meter": "SP", "start": "Read", "energy": "Qty"},
                "select": {"Channel": "E1"},
                "unit": "Wh",
            },
        ),
    ],
    ids=range(5),
)
def test_meter_exports_give_the_same_readings(read_text, text, settings):
    readings = read_text(text, **settings)
    assert (readings.names, readings.interval_seconds) == (["a", "b"], 900)
    assert readings.starts[0] == datetime(2026, 7, 14, 22, tzinfo=UTC).timestamp()
    np.testing.assert_array_equal(readings.energy_kwh, [[0.5, np.nan], [np.nan, 2]])


def format_day(template, header="meter,start,kwh"):
    return header + "".join("\n" + template.format(f"2026-11-01 {hour}:00", hour) for hour in range(24))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("meter,start,kwh\n", "no rows below the header|cannot read the rows"),
        ("a,2026-11-01 05:00,2\n" + format_day("z,{},1"), "line 1: .* above the header"),
        *(
            (format_day("a,{},1") + "\n" + format_day("b,{},1", header), message)
            for header, message in (
                ("meter,start (UTC),kwh", "line 26: the header differs"),
                ("meter,end,kwh", "line 26: the header differs"),
                ("meter,start,Wh", "line 26: the header differs"),
                ("Times in UTC\nmeter,start,kwh", "names the zone utc"),
            )
        ),
        (format_day("a,{},1,UTC", "meter,start,kwh,"), "'UTC' has no header"),
        (format_day("a,Wh,{},1", "meter,,start,kwh"), "'Wh' has no header"),
        (format_day("a,{},1,PDT", "meter,start,kwh,zone"), "meaning of a row: zone"),
        ("meter,date,end,kwh\na,2026-07-14,00:00,1\na,2026-07-14,23:00,1\na,2026-07-14,22:00,1", "as 24:00"),
        (format_day("a,{},1", "meter,timestamp,kwh"), "set `columns`"),
        (format_day("a,{},1", "meter,start,usage"), "no energy unit"),
        (format_day("a,{},1,10", "meter,start,kwh,multiplier"), "meaning of a row: multiplier"),
        (format_day("a,{},100{:02}"), "only rise"),
        (format_day("a,{},1") + "\n\na,2026-11-02 00:00,high", "line 27, kwh='high'"),
        (format_day("a,{},1") + "\na,2026-11-01 05:00,2", "line 7: another row has a different reading"),
        (format_day("a,{},1") + "\nb,2026-11-01 05:15,2", "line 26.*expected intervals of 3600 s"),
        (format_day("a,{},1") + format_day("b,2026-11-01 {1}:30,1", ""), "meter='a' have longer intervals"),
        (format_day("{},1", "start,kwh"), "no meter column"),
        (format_day(",{},1"), "line 2, meter='': expected the meter"),
        (format_day("a,{},1") + "\nb,2026-11-01 05:00,0,5", "line 26: more than the header's 3 fields"),
        ("meter,start,kwh\na,2026-07-01,1\na,2026-07-02,1", "expected an hour"),
    ],
    ids=lambda value: value[-20:],
)
def test_ambiguous_meter_file_is_refused(read_text, text, message):
    with pytest.raises(InputError, match=message):
        read_text(text)


def test_repeated_local_hour_is_left_out(read_text):
    readings = read_text(format_day("a,{},1") + "\na,2026-11-01 1:00,2")
    assert readings.energy_kwh.tolist() == [[1] * 23]


GREEN_BUTTON_TITLE = (
    '\ufeffName,Example\nAddress,"1 Main St, Denver"\nAccount Number,{}\nService,Service 1\n\n'
    "TYPE,DATE,START TIME,END TIME,IMPORT (kWh),EXPORT (kWh),COST,NOTES\n"
)


@pytest.mark.parametrize("is_sorted", [False, True])
def test_only_an_account_with_several_services_has_a_meter_for_each(read_text, is_sorted):
    """user-13 (0.8.0)."""
    exports = [
        GREEN_BUTTON_TITLE.format(account).replace("Service 1", service)
        + f"Electric usage,7/2/26,16:00,16:29,{energy},0,$0.10\n"
        for account, service, energy in (("01", "Service 1", 1), ("01", "Service 2", 2), ("02", "77", 3))
    ]
    readings = read_text("".join(exports if is_sorted else reversed(exports)))
    assert readings.names == ["01/Service 1", "01/Service 2", "02"]
    assert readings.energy_kwh.tolist() == [[1], [2], [3]]


@pytest.mark.parametrize("services", [("1", "2"), ('"1, house"',) * 2, ("a;b",) * 2])
def test_services_that_follow_each_other_are_one_meter(read_text, services):
    exports = [
        GREEN_BUTTON_TITLE.format("01").replace("Service 1", service)
        + f"Electric usage,7/2/26,{times},1,0,$0\n"
        for service, times in zip(services, ("16:00,16:29", "16:30,16:59"), strict=True)
    ]
    readings = read_text("".join(exports))
    assert (readings.names, readings.energy_kwh.tolist()) == (["01"], [[1, 1]])


@pytest.mark.parametrize("first_row", ["11/1/26,1:00,1:59", "11/2/26,16:00,16:59"])
@pytest.mark.parametrize("service_row", ["Service,Service 2", ""])
def test_services_without_conflicting_readings_are_one_meter(read_text, first_row, service_row):
    """The first export has the hour that daylight saving repeats, or a reading of the second."""
    title = GREEN_BUTTON_TITLE.format("01")
    rows = [
        f"Electric usage,{t},1,0,$0\n" for t in (first_row, "10/31/26,16:00,16:59", "11/2/26,16:00,16:59")
    ]
    text = title + rows[0] + rows[1] + title.replace("Service,Service 1", service_row) + rows[2]
    assert read_text(text).names == ["01"]


def test_repeated_export_of_a_service_with_a_comma_is_one_meter(read_text):
    title = GREEN_BUTTON_TITLE.format("01").replace("Service 1", '"1, house"')
    assert read_text(f"{title}Electric usage,7/2/26,16:00,16:29,1,0,$0\n" * 2).names == ["01"]


UTILITY_EXPORTS = {
    "green_button": GREEN_BUTTON_TITLE.format("01")
    + "Electric usage,7/2/26,16:00,16:29,0.75,0.25,$0.10\n"
    + GREEN_BUTTON_TITLE.format("02")
    + "Electric usage,7/2/26,16:30,16:59,2.00,,$0.40,* This data was estimated\n",
    "green_button_net_billing": "Account Number,01\nTYPE,DATE,START TIME,END TIME,IMPORT (kWh),EXPORT (kWh),"
    "TOTAL IMPORT COST,TOTAL EXPORT CREDIT (=A+B+C)\nElectric usage,7/2/26,16:00,16:29,0.75,0.25,$1,$2\n"
    "Account Number,02\nElectric usage,7/2/26,16:30,16:59,2,0,$3,$0\n",
    "green_button_durations": "".join(
        f"Account Number,{account}\nMeter Number,7{account}\nReading Start,7/2/2026 00:00\nUOM,kWh\n"
        f"Meter Number,Date,Start Time,Duration,Consumption,Generation,Net\n7{account},7/2/2026,{cells}\n"
        for account, cells in (("01", "4:00 PM,30,0.75,0.25,0.5"), ("02", "4:30 PM,30,2,,2"))
    ),
    "smart_meter_texas": "ESIID,USAGE_DATE,REVISION_DATE,USAGE_START_TIME,USAGE_END_TIME,USAGE_KWH,"
    "ESTIMATED_ACTUAL,CONSUMPTION_SURPLUSGENERATION\n"
    "'01,07/02/2026,07/03/2026 08:10:00, 16:00, 16:30,0.750,A,Consumption\n"
    "'01,07/02/2026,07/03/2026 08:10:00, 16:00, 16:30,0.250,A,Surplus Generation\n"
    "'02,07/02/2026,07/04/2026 09:00:00, 16:30, 17:00,2.000,E,Consumption\n",
    "esb": "MPRN,Meter Serial Number,Read Value,Read Type,Read Date and End Time\n"
    "02,77,4.000,Active Import Interval (kW),02-07-2026 17:00\n"
    "01,55,0.250,Active Export Interval (kWh),02-07-2026 16:30\n"
    "01,55,0.750,Active Import Interval (kWh),02-07-2026 16:30\n",
    "uk_power_networks": "LCLid,stdorToU,DateTime,KWH/hh (per half hour) \r\n"
    "01,Std,2026-07-02 22:30:00.0000000, 0.5 \r\n01,Std,2026-07-02 22:30:00.0000000, 0.5 \r\n"
    "01,Std,2026-07-02 22:41:09.0000000,Null\r\n02,ToU,2026-07-02 23:00:00.0000000, 2 \r\n",
}


@pytest.mark.parametrize("utility", UTILITY_EXPORTS)
def test_utility_export_gives_the_net_import_without_a_format(read_text, utility):
    readings = read_text(UTILITY_EXPORTS[utility])
    assert (readings.names, readings.interval_seconds) == (["01", "02"], 1800)
    assert readings.starts[0] == datetime(2026, 7, 2, 22, tzinfo=UTC).timestamp()
    np.testing.assert_array_equal(readings.energy_kwh, [[0.5, np.nan], [np.nan, 2]])


def test_format_overrides_the_layout_of_a_utility(read_text):
    readings = read_text(UTILITY_EXPORTS["uk_power_networks"], columns={"start": "DateTime"})
    assert readings.starts[0] == datetime(2026, 7, 2, 22, 30, tzinfo=UTC).timestamp()
    selection = {"CONSUMPTION_SURPLUSGENERATION": "Consumption"}
    assert read_text(UTILITY_EXPORTS["smart_meter_texas"], select=selection).energy_kwh[0, 0] == 0.75


@pytest.mark.parametrize(
    ("header", "times"),
    [
        ("end", ["00:30", "01:00", "01:30", "01:00", "01:30", "02:00", "02:30"]),
        ("start,end", ["00:00,00:30", "01:00,01:30", "02:00,01:30", "01:30,02:00", "02:00,02:30"]),
    ],
)
def test_rows_around_the_repeated_hour_keep_their_times(read_text, header, times):
    rows = "".join(f"\na,2026-11-01,{text},{index}" for index, text in enumerate(times, 1))
    readings = read_text(f"meter,date,{header},kwh{rows}")
    assert readings.energy_kwh.tolist() == [[1, len(times)]]
    assert np.diff(readings.starts).tolist() == [3 * 3600]


def format_series(values):
    rows = (f"\na;2026-07-{14 + index // 24} {index % 24}:00;{value}" for index, value in enumerate(values))
    return "meter;start;Wh" + "".join(rows)


@pytest.mark.parametrize(
    ("texts", "expected"),
    [
        (["1.234", "7", "2.345", "0.500"], [1.234, 7, 2.345, 0.5]),
        (["0", "1.234", "2.345", "0,5", "1.000,25", "(3)"], [0, 1234, 2345, 0.5, 1000.25, -3]),
    ],
)
def test_whole_column_decides_the_decimal_mark(read_text, texts, expected):
    assert 1000 * read_text(format_series(texts)).energy_kwh[0] == pytest.approx(expected)


@pytest.mark.parametrize(
    ("replaced_wh", "is_plausible"),
    [
        ([8_590_017], False),
        ([-9_999_000] * 3, False),
        ([0] * 24, False),
        ([999_900] * 60, False),
        ([9_999_000] * 23, False),
        ([-1000] * 3, False),
        ([1] * 24, False),
        ([-1000, -700], True),
        ([0] * 12, False),
        ([0] * 4, True),
        ([0, 0, 0, 1400], False),
        ([40_000], True),
        ([200_000, 300_000] * 30, True),
    ],
    ids=range(13),
)
def test_implausible_readings_become_missing(read_text, replaced_wh, is_plausible):
    readings = read_text(format_series([300, 400] * 10 + replaced_wh + [300]))
    expected_count = 0 if is_plausible else len(replaced_wh)
    assert np.isnan(readings.energy_kwh).sum() == len(readings.implausible_kwh.get(0, ())) == expected_count


@pytest.mark.parametrize("running_wh", [3000, 80_000])
def test_idle_days_of_an_air_conditioner_are_measurements(read_text, running_wh):
    expected_wh = [0] * 14 + [running_wh] * 4 + [0] * 44 + [running_wh] * 4 + [0] * 6
    assert 1000 * read_text(format_series(expected_wh)).energy_kwh[0] == pytest.approx(expected_wh)


def test_meter_in_another_unit_and_a_wrong_clock_do_not_affect_the_others(read_text):
    rows = (f"\n{i},2026-07-14 {h}:00,{(1 + h % 2) * 1000 ** (i == 0)}" for i in range(30) for h in range(24))
    readings = read_text("meter,start,kwh\n1,2099-01-01 00:00,1" + "".join(rows))
    assert {index: len(values) for index, values in readings.implausible_kwh.items()} == {0: 24}
    assert np.diff(readings.find_period()) == 24 * 3600


@pytest.mark.parametrize("totals_kwh", [[*range(24)] * 2, 4000 + np.arange(48) // 8], ids=["reset", "slow"])
def test_register_is_refused(read_text, totals_kwh):
    with pytest.raises(InputError, match="meter='a' almost only rise"):
        read_text(format_series(1000 * np.array(totals_kwh)))


@pytest.mark.parametrize("batch_row_count", [7, 10_000])
def test_row_order_and_batches_do_not_change_the_readings(read_text, monkeypatch, batch_row_count):
    monkeypatch.setattr("fleetgrad.reports.rollout.meter_file.BATCH_ROW_COUNT", batch_row_count)
    rng = np.random.default_rng(0)
    expected_wh = rng.integers(1, 3000, (260, 2))
    rows = [
        f'{2 * meter + hour},m{meter:03},14/07/2026,{hour}:00,"{wh:,}",Wh'
        if meter % 3
        else f"{2 * meter + hour},m{meter:03},14/07/2026,{hour}:00,{wh / 1000:.4f},kWh"
        for (meter, hour), wh in np.ndenumerate(expected_wh)
    ]
    text = "\n".join(["id,meter,date,start,usage,unit", *rng.permutation(rows + rows[:20])])
    np.testing.assert_allclose(1000 * read_text(text).energy_kwh, expected_wh, rtol=1e-6)
    with pytest.raises(InputError, match="another row has a different reading"):
        read_text(text + "\n1,m000,14/07/2026,0:00,9,kWh")
    with pytest.raises(InputError, match="meaning of a row: id"):
        read_text(text + "\ncancelled,m000,14/07/2026,2:00,9,kWh")


@pytest.mark.parametrize("sign", ["", "-"])
@pytest.mark.parametrize(
    ("energy", "export"),
    [
        ("Import kWh", "Export kWh"),
        ("Delivered kWh", "Received kWh"),
        ("kWh without generation", "Einspeisung kWh"),
    ],
)
def test_role_of_a_column_decides_its_sign(read_text, energy, export, sign):
    values = ["1,0", f"0.5,{sign}2", f",{sign}0.25", "3,"]
    rows = "".join(f"\na,2026-07-14 {hour}:00,{text}" for hour, text in enumerate(values))
    readings = read_text(f"meter,start,{energy},{export}{rows}", columns={"energy": energy, "export": export})
    assert readings.energy_kwh.tolist() == [[1, -1.5, -0.25, 3]]


@pytest.mark.parametrize("utility", ["green_button", "smart_meter_texas", "esb"])
def test_negative_exports_are_subtracted(read_text, utility):
    assert read_text(UTILITY_EXPORTS[utility].replace(",0.25", ",-0.25")).energy_kwh[0, 0] == 0.5


@pytest.mark.parametrize(
    ("header", "template"), [("kwh,export kwh", "1,{}"), ("value,unit", "{},Export kWh")]
)
def test_exports_of_both_signs_are_refused(read_text, header, template):
    rows = "".join(f"\na,2026-07-14 {hour}:00,{template.format(kwh)}" for hour, kwh in enumerate([2, -1, 3]))
    with pytest.raises(InputError, match="line 3: exported energy has the opposite sign"):
        read_text(f"meter,start,{header}{rows}")


def format_intervals(column, **minutes_by_meter):
    """Every meter draws 1 kW, in consecutive intervals of the given lengths."""
    rows = [f"meter,{column},kwh"]
    for name, lengths in minutes_by_meter.items():
        for end, length in zip(np.cumsum(lengths).tolist(), lengths, strict=True):
            time = datetime(2026, 7, 14) + timedelta(minutes=end - length * (column == "start"))
            rows.append(f"{name},{time},{length / 60}")
    return "\n".join(rows)


@pytest.mark.parametrize("column", ["start", "end"])
@pytest.mark.parametrize("other_minutes", [[], [15] * 900])
@pytest.mark.parametrize(
    "minutes",
    [[60] * 24 + [15] * 96, [15] * 96 + [30] * 24, [15] * 40 + [60] * 8 + [15] * 40, [1440] * 7 + [15] * 96],
)
def test_meter_whose_interval_changes_is_refused(read_text, column, other_minutes, minutes):
    with pytest.raises(InputError, match="meter='b' have longer intervals from 2026-07-1"):
        read_text(format_intervals(column, a=other_minutes, b=minutes))


@pytest.mark.parametrize("column", ["start", "end"])
def test_few_longer_intervals_count_as_missing(read_text, column):
    readings = read_text(format_intervals(column, a=[15] * 40 + [60] * 3 + [15] * 40))
    assert np.nanmax(readings.energy_kwh) == 0.25
    assert readings.implausible_kwh[0].tolist().count(1) == 3


def test_select_does_not_hide_a_different_header(read_text):
    tables = (format_day(f"{name},{{}},1,E1", f"meter,{name},kwh,channel") for name in ("start", "end"))
    with pytest.raises(InputError, match="line 26: the header differs"):
        read_text("\n".join(tables), select={"channel": "E1"})


@pytest.mark.parametrize("missing_text", ["", "0", "-1000"])
@pytest.mark.parametrize("gap_count", [2, 8, 30])
def test_reading_that_holds_the_energy_of_a_gap_becomes_missing(read_text, missing_text, gap_count):
    usual_wh = [300, 400] * 12
    readings = read_text(
        format_series([*usual_wh, *[missing_text] * gap_count, 350 * (gap_count + 1), *usual_wh])
    )
    assert np.flatnonzero(readings.energy_kwh[0] >= 0).size == 2 * len(usual_wh)
    assert np.nanmean(readings.energy_kwh) == pytest.approx(0.35)


@pytest.mark.parametrize(
    "values_wh",
    [
        ([300, 400] * 8 + [0] * 8) * 5,
        [300, 400] * 20 + [100, 5] + [0] * 6 + [10, 200] + [300, 400] * 5,
        [300, 400] * 20 + [""] * 5 + [400, 300] * 5,
    ],
    ids=["daily solar", "one sunny day", "gap"],
)
def test_true_zeros_and_an_ordinary_reading_after_a_gap_are_kept(read_text, values_wh):
    assert read_text(format_series(values_wh)).implausible_kwh == {}


def test_unreadable_first_header_does_not_drop_its_table(read_text):
    with pytest.raises(InputError, match=r"line 7: .* above the header"):
        read_text(UTILITY_EXPORTS["green_button"].replace("START TIME,END TIME", "A,B", 1))


@pytest.mark.parametrize("header", ["Net Export kWh", "kWh exported", "Generation minus usage kWh"])
def test_export_header_is_refused_as_the_energy_column(read_text, header):
    with pytest.raises(InputError, match=f"'{header}' names exported energy"):
        read_text(format_day("a,{},1", f"meter,start,{header}"), columns={"energy": header})


@pytest.mark.parametrize("name", ["export_credit_kwh", "wh_credits", "credit_kw"])
def test_credit_column_with_an_energy_unit_is_refused(read_text, name):
    with pytest.raises(InputError, match=f"meaning of a row: {name}"):
        read_text(format_day("a,{},1,{}", f"meter,start,import_kwh,{name}"))


@pytest.mark.parametrize("code", [-1, -9999])
@pytest.mark.parametrize(
    ("header", "template"),
    [("kwh,export_kwh", "{0},{1},{2}"), ("value,unit", "{0},{1},kWh\n{0},{2},Export kWh")],
)
def test_export_error_code_is_a_missing_reading(read_text, header, template, code):
    values = [(2, 0.5)] * 20 + [(code, code)]
    rows = [template.format(f"a,2026-07-14 {hour}:00", *pair) for hour, pair in enumerate(values)]
    readings = read_text("\n".join([f"meter,start,{header}", *rows]))
    np.testing.assert_array_equal(readings.energy_kwh, [[1.5] * 20 + [np.nan]])
    assert readings.implausible_kwh[0].tolist() == [code]


def test_duration_column_does_not_select_a_utility_layout(read_text):
    text = format_day("a,{},60,500", "meter,start_time,duration,consumption_wh")
    assert read_text(text, ignored_columns=("duration",)).energy_kwh[0, 0] == pytest.approx(0.5)


@pytest.mark.parametrize("title", ["", "Meter export\n" * 26])
@pytest.mark.parametrize(("first", "second"), [",;", ";,", ",\t"])
def test_joined_table_with_another_delimiter_is_refused(read_text, title, first, second):
    tables = format_day("a,{},1").replace(",", first), format_day("b,{},1").replace(",", second)
    with pytest.raises(InputError, match=f"line {26 + len(title.splitlines())}: the header differs"):
        read_text(title + "\n".join(tables))


def read_direction_rows(directory, rows):
    lines = [f"a,2026-07-14 {row[:2]}:00{row[2:]} kWh" for row in rows]
    (path := directory / "meters.csv").write_text("\n".join(["meter,start,usage,unit", *lines]))
    return read_meter_file(path, "UTC", MeterFormat())


def test_export_row_without_an_import_row_is_a_reading(tmp_path):
    readings = read_direction_rows(tmp_path, ["10,1,import", "11,2,export", "12,0,export", "13,3,import"])
    np.testing.assert_array_equal(readings.energy_kwh, [[1, -2, 0, 3]])


def test_missing_import_row_of_a_meter_with_two_channels_is_ambiguous(tmp_path):
    rows = ["10,1,import", "10,0,export", "11,2,export", "12,3,import", "13,2,export"]
    readings = read_direction_rows(tmp_path, rows)
    np.testing.assert_array_equal(readings.energy_kwh, [[1, np.nan, 3, np.nan]])
    np.testing.assert_array_equal(readings.include_ambiguous_readings().energy_kwh, [[1, -2, 3, -2]])


def test_zero_export_without_its_import_row_stays_missing(tmp_path):
    readings = read_direction_rows(tmp_path, ["10,1,import", "10,0,export", "11,0,export", "12,3,import"])
    np.testing.assert_array_equal(readings.energy_kwh, [[1, np.nan, 3]])


def test_title_with_a_date_in_the_energy_column_is_not_a_reading(read_text):
    assert read_text("Period;2026-07-14;2026-07-15\n" + format_series([300, 400] * 5)).energy_kwh.size == 10


def test_total_in_the_title_does_not_conflict_with_the_unit_in_the_header(read_text):
    readings = read_text("Total in kWh: 3.5\n" + format_series([300, 400] * 5))
    assert readings.energy_kwh.sum() == pytest.approx(3.5)


@pytest.mark.parametrize(
    "title",
    [
        "Leistung in kW\nPreise in Euro pro kWh",
        "Energy in kWh, demand in kW",
        "Usage in kWh\nUOM,W",
        "Usage in kWh\nUnit of measure,kW",
        "Energy in kWh, demand in average kW",
        "Energy in kWh, demand in kilowatts",
        "Usage in kWh\nUNITS,KW",
    ],
)
def test_power_in_the_title_is_not_read_as_energy(read_text, title):
    with pytest.raises(InputError, match="no energy unit"):
        read_text(f"{title}\nmeter,start,value\na,2026-07-14 00:00,1\na,2026-07-14 00:30,2")


@pytest.mark.parametrize("column", ["start", "end"])
def test_single_longer_interval_counts_as_missing(read_text, column):
    readings = read_text(format_intervals(column, a=([15] * 40 + [60]) * 3 + [15] * 40))
    assert np.nanmax(readings.energy_kwh) == 0.25
    assert readings.implausible_kwh[0].tolist() == [1] * 3
