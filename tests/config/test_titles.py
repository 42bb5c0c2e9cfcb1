"""A title or footer never changes a value. It can only refuse a file whose zone or unit it puts in doubt."""

import re
from pathlib import Path

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from fleetgrad.errors import InputError
from tests.config.input_files import InputFiles

TITLES = (Path(__file__).parent / "fixtures/titles.txt").read_text().splitlines()
WORDS = sorted({word for title in TITLES for word in title.split() if not any(map(str.isdigit, word))})
# A line with a time and a number in a row's fields is a row, so a generated line has at most one number.
LINES = st.sampled_from(TITLES) | st.builds(
    lambda words, separator, number: separator.join(words) + number,
    st.lists(st.sampled_from(WORDS), min_size=1, max_size=8),
    st.sampled_from([" ", ",", ";", ": "]),
    st.sampled_from(["", " 4.2", ",45"]),
)
TARIFF, METERS = (
    "start,price\n00:00,{}\n16:00,{}",
    "meter,start,{}\na,2026-07-14 16:00,1\na,2026-07-14 17:00,2",
)
EVENTS = "start,end\n2026-07-13 16:00,2026-07-13 17:00"
NAMEPLATES = (
    "preferred_temperature,comfort_priority,floor_area,cooling_capacity,estimated_heat_loss,"
    "estimated_capacitance\n23,1,150,7,0.25,12"
)


def assert_text_has_no_effect(files, title, footer):
    def surround(table):
        return "\n".join([*title, table, *footer])

    tariff = TARIFF.format(0.1, 0.4)
    if re.search("(?i)mwh|megawatt", surround("")):
        with pytest.raises(InputError, match=r"MWh.*set price_unit"):
            files.read_prices(surround(tariff))
        tariff = tariff.replace("price", "price (EUR/kWh)")
    assert files.read_prices(surround(tariff))[15:17, 0].tolist() == [0.1, 0.4]
    assert files.read_event_hours(surround(EVENTS)) == [16]
    assert files.read_floor_areas(surround(NAMEPLATES)) == [150]
    tables = [surround(METERS.format("kwh").replace("\na,", f"\n{name},")) for name in ("m1", "m2")]
    assert files.read_meters("\n".join(tables)).energy_kwh.tolist() == [[1, 2]] * 2
    with pytest.raises(InputError, match="set price_unit"):
        files.read_prices(surround(TARIFF.format(10, 40)))
    with pytest.raises(InputError, match="no energy unit"):
        files.read_meters(surround(METERS.format("value").replace("\na,", "\nm1,")))


@pytest.mark.parametrize("first_index", range(0, len(TITLES), 10))
def test_known_titles_and_footers_have_no_effect(tmp_path, first_index):
    lines = TITLES[first_index : first_index + 10]
    assert_text_has_no_effect(InputFiles(tmp_path), lines, lines)


@pytest.mark.slow
@settings(
    deadline=None,
    derandomize=True,
    max_examples=60,
    suppress_health_check=[HealthCheck.function_scoped_fixture],
)
@given(st.lists(LINES, max_size=6), st.lists(LINES, max_size=6))
def test_generated_titles_and_footers_have_no_effect(tmp_path, title, footer):
    assert_text_has_no_effect(InputFiles(tmp_path), title, footer)


@pytest.mark.parametrize(
    "template", ["Prices in $/MWh\n{}", "Prices in $ per megawatt-hour\n{}", "{}\nAll prices in EUR per mwh"]
)
@pytest.mark.parametrize("header", ["price", "price (EUR)"])
def test_low_prices_beside_a_text_with_mwh_need_their_unit(tmp_path, template, header):
    """skew-4."""
    files, text = InputFiles(tmp_path), template.format(TARIFF.format(0.5, 1.5).replace("price", header))
    with pytest.raises(InputError, match=r"title or footer names MWh.*set price_unit"):
        files.read_prices(text)
    assert files.read_prices(text, "EUR/MWh")[15:17, 0] == pytest.approx([0.0005, 0.0015])
    assert files.read_prices(text, "EUR/kWh")[15:17, 0].tolist() == [0.5, 1.5]


@pytest.mark.parametrize(
    "template",
    [
        "All prices in cents\n{}",
        "{}\nPrices are in pence",
        "Rates (p/kWh)\n{}",
        "Unit: ct\n{}",
        "Prices (p)\n{}",
    ],
)
@pytest.mark.parametrize("header", ["Price per kWh", "Price per unit"])
def test_high_prices_without_a_currency_beside_a_text_with_a_subunit_need_their_unit(
    tmp_path, template, header
):
    """subunit-1."""
    files, text = InputFiles(tmp_path), template.format(TARIFF.format(12, 45).replace("price", header))
    with pytest.raises(InputError, match="set price_unit"):
        files.read_prices(text)
    assert files.read_prices(text, "cents/kWh")[15:17, 0] == pytest.approx([0.12, 0.45])


@pytest.mark.parametrize("header", ["Unit", "Currency"])
def test_subunit_of_only_some_rows_needs_the_option(tmp_path, header):
    """subunit-1: a spreadsheet saves a merged cell in its first row."""
    files, text = InputFiles(tmp_path), f"Start,Price per kWh,{header}\n00:00,12,pence\n16:00,45,"
    with pytest.raises(InputError, match=r"line 3.*other rows.*set price_unit"):
        files.read_prices(text)
    assert files.read_prices(text, "p/kWh")[15:17, 0] == pytest.approx([0.12, 0.45])


@pytest.mark.parametrize("unit", ["kW", "Wh"])
def test_utility_export_whose_title_has_another_unit_than_usual_needs_the_option(tmp_path, unit):
    """preamble-7."""
    files, header = InputFiles(tmp_path), "Meter Number,Date,Start Time,Duration,Consumption,Generation,Net"
    rows = "\n".join(f"05,7/14/2026,{hour}:00 PM,60,1000,,1000" for hour in (4, 5))
    text = f"Account Number,01\nUOM,{unit}\n{header}\n{rows}"
    with pytest.raises(InputError, match="no energy unit"):
        files.read_meters(text)
    assert files.read_meters(text, unit="Wh").energy_kwh.tolist() == [[1, 1]]


def join_meter_tables(titles, header="value"):
    table = METERS.format(header)
    return "\n".join(f"{title}\n" + table.replace("\na,", f"\nm{i},") for i, title in enumerate(titles))


@pytest.mark.parametrize(
    "titles",
    [
        ("Unit,kWh", "Unit,Wh"),
        ("Unit,kWh", "Unit,kWh", "Unit,kW"),
        ("Readings of meter 17 (kWh)", "Readings of meter 204 (MWh)"),
        ("Name,Smith\nUOM: Wh", "Name,Jones\nUOM: KWH"),
        ("Readings for Smith in kWh", "Readings for Jones in Wh"),
        ("Export", "Unit,kWh", "Unit,Wh"),
        ("Unit,kW", "Unit,W"),
        ("Unit,kWh", "Unit,MJ"),
        ("July 2026 kWh", "July 2026 Wh"),
        ("Readings (kWh)", "Readings (kW)"),
        ("Unit,kWh\nResolution (Wh),10", "Unit,Wh\nResolution (Wh),10"),
        ("Usage (kWh)", "Demand (kW)"),
        ("Unit,kWh", "UOM,kW"),
        ("Site A, unit: kWh", "Site B, unit: kW"),
        ("Customer usage in kWh", "Customer usage in Wh"),
        ("Total consumption per interval in kWh", "Total consumption per interval in Wh"),
        ("Meter,7000,kWh", "Meter,7001,Wh"),
        ("Unit,kilowatt-hours", "Unit,kilowatts"),
    ],
)
def test_joined_meter_tables_whose_titles_have_different_units_are_refused(tmp_path, titles):
    """preamble-6."""
    files = InputFiles(tmp_path)
    with pytest.raises(InputError, match="titles of the joined tables name different units"):
        files.read_meters(join_meter_tables(titles), unit="kWh")
    assert files.read_meters(join_meter_tables(titles, "kwh")).energy_kwh.tolist() == [[1, 2]] * len(titles)


@pytest.mark.parametrize(
    "titles",
    [
        ("Unit,kWh", "Unit,KWH"),
        ("Name,W Smith", "Name,MJ Smith"),
        ("Account holder,MJ Smith\nUnit,kWh", "Account holder,W Smith\nUnit,kWh"),
        ("Unit,kWh\nName,Jones", "Unit,kWh\nName,WH Smith"),
        ("Unit,kWh", "Unit,kWh\nRate in $/MWh"),
        ("Unit,kWh\nPeak,3 kW", "Unit,kWh\nTotal,3 MWh"),
    ],
)
def test_joined_meter_tables_with_one_unit_get_the_option(tmp_path, titles):
    readings = InputFiles(tmp_path).read_meters(join_meter_tables(titles), unit="kWh")
    assert readings.energy_kwh.tolist() == [[1, 2]] * 2


@pytest.mark.parametrize("footer", ["Total (kWh): 8640", "Total MWh: 8.64", "Divide by 1000 to get kWh"])
def test_footer_of_one_table_does_not_contradict_its_title(tmp_path, footer):
    readings = InputFiles(tmp_path).read_meters(f"{join_meter_tables(['Unit,Wh'])}\n{footer}", unit="Wh")
    assert readings.energy_kwh[0] == pytest.approx([0.001, 0.002])


def test_timestamp_in_a_footer_names_no_zone_of_the_rows(tmp_path):
    assert_text_has_no_effect(InputFiles(tmp_path), [], ["Generated 2026-07-15 09:00 UTC"])


@pytest.mark.parametrize("template", ["All times are UTC\n{}", "{}\nAll times are UTC"])
def test_other_zone_is_refused_until_the_option_is_set(tmp_path, template):
    files = InputFiles(tmp_path)
    for read_file, table in ((files.read_event_hours, EVENTS), (files.read_meters, METERS.format("kwh"))):
        with pytest.raises(InputError, match=r"names the zone utc.*set `time_zone`"):
            read_file(template.format(table))
    assert files.read_event_hours(template.format(EVENTS), time_zone="UTC") == [10]
    assert files.read_event_hours(template.format(EVENTS), time_zone="America/Denver") == [16]


@pytest.mark.parametrize("row", ["19:00", "19:00,", "19:00,high", "19h,0.1", ",0.1", "midnight,0.1"])
def test_damaged_last_row_is_not_a_footer(tmp_path, row):
    with pytest.raises(InputError, match="line 4"):
        InputFiles(tmp_path).read_prices(f"{TARIFF.format(0.1, 0.4)}\n{row}")


@pytest.mark.parametrize("placeholder", ["########", "#VALUE!", "#N/A", "#REF!", "TBD", "NaT"])
def test_last_row_with_a_placeholder_for_its_time_is_not_a_footer(tmp_path, placeholder):
    with pytest.raises(InputError, match="line 4"):
        InputFiles(tmp_path).read_prices(f"{TARIFF.format(0.1, 0.4)}\n{placeholder},0.2")
    with pytest.raises(InputError, match="line 3"):
        InputFiles(tmp_path).read_event_hours(f"{EVENTS}\n{placeholder},{placeholder}")


@pytest.mark.parametrize("header", ["CT Ratio", "CTR", "Meter Constant", "Wandlerfaktor", "Mult", "Exponent"])
def test_constant_column_that_scales_the_readings_is_refused(tmp_path, header):
    with pytest.raises(InputError, match="unread columns may change the meaning"):
        InputFiles(tmp_path).read_meters(
            f"meter,start,kwh,{header}\na,2026-07-14 16:00,1,40\na,2026-07-14 17:00,2,40"
        )


@pytest.mark.parametrize(("unit", "factor"), [("Fr./kWh", 1), ("TL/MWh", 1000), ("grosz/kWh", 100)])
def test_local_currency_names_need_no_option(tmp_path, unit, factor):
    table = TARIFF.format(0.1 * factor, 0.4 * factor).replace("price", f"price ({unit})")
    assert InputFiles(tmp_path).read_prices(table)[15:17, 0] == pytest.approx([0.1, 0.4])


def test_events_with_unreadable_times_are_not_a_footer(tmp_path):
    with pytest.raises(InputError, match="line 2"):
        InputFiles(tmp_path).read_event_hours("start,end\nlundi 13 juillet 16h,lundi 13 juillet 17h")


def test_rows_above_a_long_footer_are_not_dropped(tmp_path):
    assert InputFiles(tmp_path).read_event_hours(EVENTS + "\nnote\n,\n" * 50) == [16]
    with pytest.raises(InputError, match="line 3"):
        InputFiles(tmp_path).read_event_hours(EVENTS + "\nnote" * 51)


def test_meter_with_only_unreadable_numbers_is_not_a_footer(tmp_path):
    with pytest.raises(InputError, match="line 4, kwh='1 Wh'"):
        InputFiles(tmp_path).read_meters(METERS.format("kwh") + "\nb,2026-07-14 16:00,1 Wh")


@pytest.mark.parametrize("template", ["All hours are hour ending\n{}", "{}\nTimes are Hour-Ending"])
def test_events_with_a_start_beside_a_text_with_hour_ending_are_refused(tmp_path, template):
    """preamble-8."""
    with pytest.raises(InputError, match="set `columns`"):
        InputFiles(tmp_path).read_event_hours(template.format(EVENTS))


@pytest.mark.parametrize("title", ["All hours are hour ending", "Hours ending", "Times are interval ending"])
def test_only_starts_beside_a_text_with_hour_ending_need_their_role(tmp_path, title):
    files, text = InputFiles(tmp_path), f"{title}\n{METERS.format('kwh')}"
    with pytest.raises(InputError, match="set `columns`"):
        files.read_meters(text)
    with pytest.raises(InputError, match="set `columns`"):
        files.read_prices(f"{title}\n{TARIFF.format(0.1, 0.4)}")
    first_starts = [files.read_meters(text, columns={role: "start"}).starts[0] for role in ("start", "end")]
    assert first_starts[0] - first_starts[1] == 3600


@pytest.mark.parametrize(
    "title",
    [
        "Start is hour beginning and End is hour ending",
        "Not hour ending",
        "Billing period ending 2026-07-31",
        "Usage for the period ending July 31",
        "Usage for the 24 hours ending July 31",
    ],
)
def test_title_that_confirms_the_starts_has_no_effect(tmp_path, title):
    assert_text_has_no_effect(InputFiles(tmp_path), [title], [])


@pytest.mark.parametrize("title", ["Prices in yen. Peak from 4 p.m.", "(c) 2026", "Tariff C", "Mill Valley"])
def test_word_that_only_resembles_a_subunit_has_no_effect(tmp_path, title):
    text = f"{title}\n{TARIFF.format(12, 45).replace('price', 'Price per kWh')}"
    assert InputFiles(tmp_path).read_prices(text)[15:17, 0].tolist() == [12, 45]


def test_title_with_a_meter_and_its_unit_is_no_header(tmp_path):
    text = join_meter_tables(["Meter,7000,kWh", "Meter,7001,kWh"], "kwh")
    assert InputFiles(tmp_path).read_meters(text).energy_kwh.tolist() == [[1, 2]] * 2
