"""A unit gives the right value, or is refused with the option that settles it."""

import pytest

from fleetgrad.errors import InputError
from tests.config.input_files import InputFiles

PRICE_HEADERS = {
    1: "price ($/kWh);price (JPY/kWh);price (₩/kWh);price (R$/kWh);price (C$/kWh);price (kr./kWh)"
    ";price_per_kwh;price (HUF/KWH);price (zł/kWh);price (EUR/kWh incl. VAT)",
    0.01: "price (cEUR/kWh);price (c€/kWh);price (€ct/kWh);price (EUR cent/kWh);price [ct/kWh];price_ceur_kwh"
    ";price (USc/kWh);price (GBp/kWh);price (øre/kWh);rate (p/unit);price (¢);price (Rp./kWh);price (ZAc/kWh)"
    ";price_euro_cents_per_kwh;price (cts €/kWh);price (p inc VAT/kWh);price (pence per kW/h)"
    ";price (cents per kilowatt hour);PRICE_CT_KWH;price (paise/kWh)"
    ";price (c$/kWh);price (CA¢/kWh);price (AUc/kWh);price (c€/kWh TTC);price (ct/kWh brutto)",
    0.001: "price (EUR/MWh);price_eur_mwh;PRICE ($/MWH);price (mills/kWh);price (dollars per megawatt-hour)",
    0.0036: "price ($/GJ)",
}
READING_HEADERS = {
    1: "kwh;Usage (KWH);energy (kW·h);energy (kWh/15min);kwh_15min;energy (kWh per interval)",
    1e-3: "energy_wh;energy (watt-hours)",
    1e-6: "energy (mWh);energy_mWh;energy (milliwatt hours)",
    0.25: "Power (kWh/h);power_kwh_per_hour;Demand (kW);Demand (kW, 15 min avg);power (kilowatts)",
    0.25e-3: "power (W);power (Wh/hr)",
    0.25e-6: "power (mW)",
    0.5: "energy (kWh/hh);energy (kWh per half hour)",
    1 / 96: "energy (kWh/day)",
    1 / 3600: "energy (kJ)",
}


def list_cases(headers):
    return [(header, factor) for factor, text in headers.items() for header in text.split(";")]


def read_price(directory, header, value=25, **settings):
    return InputFiles(directory).read_prices(f"start;{header}\n00:00;{value}", **settings)[0, 0]


def read_energy(directory, header, value=25, **settings):
    rows = "".join(f"\na;2026-07-14 16:{minute};{value}" for minute in (15, 30))
    text = f"meter;start;{header}{rows.replace('a;', 'b;', 1)}"
    return InputFiles(directory).read_meters(text, **settings).energy_kwh[1, 0]


@pytest.mark.parametrize(("header", "factor"), list_cases(PRICE_HEADERS))
def test_price_unit_in_the_header_is_applied(tmp_path, header, factor):
    assert read_price(tmp_path, header) == pytest.approx(25 * factor)


@pytest.mark.parametrize(("header", "factor"), list_cases(READING_HEADERS))
def test_reading_unit_in_the_header_is_applied(tmp_path, header, factor):
    assert read_energy(tmp_path, header) == pytest.approx(25 * factor)


@pytest.mark.parametrize(
    "unit",
    ["fils/kWh", "k€/MWh", "EUR/100 kWh", "0.1 ct/kWh", "$/therm", "$/kW", "$/mWh", "fils", "%", "p/day"],
)
def test_unknown_price_unit_is_refused_until_the_option_is_set(tmp_path, unit):
    for header, value in ((f"price ({unit})", 1), ("price;unit", f"1;{unit}")):
        with pytest.raises(InputError, match=r"unknown.* unit.*set price_unit"):
            read_price(tmp_path, header, value)
        assert read_price(tmp_path, header, value, price_unit="0.001 KWD/kWh") == 0.001


@pytest.mark.parametrize(
    "header",
    [
        "price_fils_kwh",
        "price_fen_cny_kwh",
        "price_gr_eur_mwh",
        "Tariff C",
        "thousand EUR/MWh",
        "price in cents (USD/MWh)",
        "price (EUR/kWh) x 100",
        "1000 x price (EUR/kWh)",
        "price in thousands (EUR/MWh)",
        "price (kWh/EUR)",
    ],
)
def test_name_that_may_be_part_of_the_unit_is_refused(tmp_path, header):
    with pytest.raises(InputError, match="set price_unit"):
        read_price(tmp_path, header, 1, columns={"price": header})


@pytest.mark.parametrize(
    "header",
    [
        "Tariff C (EUR/MWh)",
        "GR price 2026 [EUR/MWh]",
        "DK1 EUR/MWh",
        "Flex 100 (EUR/MWh)",
        "Eco 10 (EUR/MWh)",
    ],
)
def test_name_before_a_complete_unit_is_ignored(tmp_path, header):
    assert read_price(tmp_path, header, columns={"price": header}) == 0.025


@pytest.mark.parametrize(
    "unit", ["kVAh", "kvarh", "therms", "0.1 kWh", "kWh x 1000", "kW/h", "kWh/m²", "mwh", "MWH"]
)
def test_unknown_reading_unit_is_refused_until_the_option_is_set(tmp_path, unit):
    for header, value in ((f"energy ({unit})", 500), ("energy;unit", f"500;{unit}")):
        with pytest.raises(InputError, match="set `unit`"):
            read_energy(tmp_path, header, value)
        assert read_energy(tmp_path, header, value, unit="0.1 kWh") == pytest.approx(50)


@pytest.mark.parametrize("header", ["energy (MWh)", "energy_mwh"])
def test_small_reading_is_in_megawatt_hours(tmp_path, header):
    assert read_energy(tmp_path, header, 0.0005) == pytest.approx(0.5)


@pytest.mark.parametrize(
    ("header", "value"),
    [
        ("price", 2),
        ("price", -30),
        ("price (JPY)", 28),
        ("price;currency", "88;EUR"),
        ("price (Rp/kWh)", 1444),
    ],
)
def test_large_price_without_a_certain_unit_is_refused_until_the_option_is_set(tmp_path, header, value):
    with pytest.raises(InputError, match=r"ambiguous.*set price_unit"):
        read_price(tmp_path, header, value)
    expected = float(str(value).split(";")[0]) / 1000
    assert read_price(tmp_path, header, value, price_unit="EUR/MWh") == pytest.approx(expected)


def test_median_and_not_the_peak_decides_the_default_unit(tmp_path):
    assert InputFiles(tmp_path).read_prices("start,price\n0:00,0.1\n16:00,9\n19:00,1.99").max() == 9


def test_currency_column_does_not_contradict_a_subunit(tmp_path):
    assert read_price(tmp_path, "price (p/kWh);currency", "25;GBP") == 0.25


def test_option_replaces_the_header_with_a_warning(tmp_path, caplog):
    assert read_price(tmp_path, "price ($/kWh)", price_unit="cents/kWh") == 0.25
    assert "replaces the other unit" in caplog.text


def test_option_fills_only_the_empty_cells_among_different_units(tmp_path):
    text = "start,price,unit\n0:00,100,EUR/MWh\n1:00,20,ct/kWh\n2:00,0.3,"
    assert InputFiles(tmp_path).read_prices(text, "EUR/kWh")[:3, 0].tolist() == [0.1, 0.2, 0.3]


def test_unknown_option_is_refused(tmp_path):
    with pytest.raises(InputError, match="price_unit is 'fils/kWh': unknown unit 'fils'"):
        read_price(tmp_path, "price", price_unit="fils/kWh")


def test_tariff_of_only_negative_prices_is_refused(tmp_path):
    with pytest.raises(InputError, match="every price is negative"):
        read_price(tmp_path, "price", -0.2)


@pytest.mark.parametrize("header", ["energy (kWh) x 1000", "energy (kWh) *0.001", "energy (Wh) / 10"])
def test_factor_after_a_reading_unit_is_refused_until_the_option_is_set(tmp_path, header):
    with pytest.raises(InputError, match="set `unit`"):
        read_energy(tmp_path, header, columns={"energy": header})
    assert read_energy(tmp_path, header, columns={"energy": header}, unit="0.1 kWh") == pytest.approx(2.5)


@pytest.mark.parametrize("unit", ["ct", "öre", "centimes", "p", "GJ"])
def test_unit_in_a_column_with_another_name_is_refused(tmp_path, unit):
    with pytest.raises(InputError, match="meaning of a row: enhet"):
        read_price(tmp_path, "price;enhet", f"1.5;{unit}")


@pytest.mark.parametrize("name", ["CT", "C", "GR"])
def test_constant_name_that_resembles_a_subunit_is_ignored(tmp_path, name):
    assert read_price(tmp_path, "price (EUR/MWh);area", f"25;{name}") == 0.025
