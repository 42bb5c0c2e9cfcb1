"""A price unit that a file's title states is applied."""

import pytest

from fleetgrad.config.tables import read_table
from fleetgrad.config.units import KWH_PER_UNIT, PRICE_UNITS, read_unit_factors
from fleetgrad.errors import InputError


def read_price_factor(directory, title, price_unit=""):
    (directory / "tariff.csv").write_text(f"{title}\nstart,price\n00:00,12\n")
    table = read_table(directory / "tariff.csv", ["start", "price"], "start, price")
    return read_unit_factors(table, "price", [], PRICE_UNITS, ("price_unit", price_unit), False)[0]


def read_factor_with_currency(directory, title):
    (directory / "tariff.csv").write_text(f"{title}\nstart,price,currency\n00:00,12,GBP\n")
    table = read_table(directory / "tariff.csv", ["start", "price", "currency"], "start, price")
    return read_unit_factors(table, "price", ["currency"], PRICE_UNITS, ("price_unit", ""), False)[0]


@pytest.mark.parametrize(
    ("title", "expected_factor"),
    [
        ("Rates (cents)", 0.01),
        ("Rates [euro cents]", 0.01),
        ("Prices: pence", 0.01),
        ("Prices in eurocent/kWh", 0.01),
        ("Prices in US cents", 0.01),
        ("cents per kilowatt hour", 0.01),
        ("mills/kWh", 0.001),
        ("dollars per megawatt-hour", 0.001),
        ("$/MWhr", 0.001),
        ("Prices 2026 cents/kWh", 0.01),
        ("Standing charge (pence per day): 45", 1.0),
        ("Standing charge (pence per week): 315", 1.0),
        ("Service (cents per meter per day): 98", 1.0),
        ("Prices in cents, 60-minute intervals", 0.01),
        ("Rates (cents per kWh)", 0.01),
        ("Prices in cents/kWh from 2026-07-01 00:00", 0.01),
        ("Prices in pence per unit", 0.01),
        ("Prices in cents/unit", 0.01),
        ("Prices in pence per kW/h", 0.01),
        ("Prices in c/kWh incl. 10% GST", 0.01),
        ("Day-ahead prices (EUR/MWh) DK1", 0.001),
        ("Unit rates (p/kWh) from 1 July 2027", 0.01),
        ("Rates (cents/kWh) effective July 1, 2027", 0.01),
        ("Prices (EUR/MWh): 2027-07-01", 0.001),
        ("Prices (EUR/MWh): 01.07.2027", 0.001),
        ("Prices (EUR/MWh): 15-minute resolution", 0.001),
        ("RRP ($/MWh) NSW1", 0.001),
        ("Electricity tariff including taxes and levies (ct/kWh)", 0.01),
        ("Energy charge incl. surcharges (cents/kWh)", 0.01),
        ("Tariff excluding Climate Change Levy (p/kWh)", 0.01),
        ("Nettarif C inkl. moms (kr/kWh)", 1.0),
        ("Tariff C incl. VAT (EUR/kWh)", 1.0),
        ("Utility CT including delivery ($/kWh)", 1.0),
        ("Prices (p/kWh), VAT not included", 0.01),
        ("Unit rates including levies (p/kWh)", 0.01),
        ("Rates (cents/kWh) June 1 - September 30", 0.01),
        ("Unit rates (p/unit)", 0.01),
        ("Pence per unit", 0.01),
        ("Rates (USc/kWh)", 0.01),
        ("Preise in ct pro kWh", 0.01),
        ("Arbeitspreis Cent pro Kilowattstunde", 0.01),
        ("Rates shown as cents", 0.01),
        ("Priser i øre pr. kWh", 0.01),
        ("Hinta snt/kWh", 0.01),
        ("Preise in Euro pro MWh", 0.001),
        ("Tariff C price per kWh", 1.0),
        ("Tarif C (kr/kWh)", 1.0),
        ("Day-ahead GR price per MWh", 0.001),
        ("Includes 5 Per Cent VAT (£/kWh)", 1.0),
        ("Tariff of Pence Road", 1.0),
        ("Rates in central stations", 1.0),
    ],
)
def test_price_unit_in_a_title_is_applied(tmp_path, title, expected_factor):
    assert read_price_factor(tmp_path, title) == pytest.approx(expected_factor)


@pytest.mark.parametrize(
    "title",
    [
        "Daily supply charge (cents): 98",
        "Credit: 2 dollars per megawatt-hour",
        "Levy 5c/MWh",
        "Standing charge (pence) 45",
        "Standing charge in pence 45",
        "Charge in cents is 98",
        "Feed-in tariff (c/kWh) - 5.5",
        "Export rate (p/kWh),Flat,15",
        "Prices in pence / Day 07:00-23:00",
        "Prices in cents / Quarter 4 2028",
        "UNIT RATE (P INC VAT/KWH)",
        "UNIT RATE P INC VAT/KWH",
        "Preis CT exkl. MwSt./kWh",
        "Energy charge (pence / Day 07:00-23:00)",
        "Prices in cents / Day-ahead market",
        "Prices in pence / Day, Evening, Night",
        "Rp. exkl. MwSt./kWh",
        "Prices in EUR\nConsumption in MWh",
        "Prices in dollars\nMeter readings are in Wh",
        "Prices in cents per quarter hour",
        "Prices in pence / Day and Night",
        "Centimes d'euro/kWh",
        "PRIX EN CTS €/KWH",
        "Preise in Euro\nNetzentgelte in Cent pro kWh sind nicht enthalten",
        "Prices in GBP\nStanding charge unit,pence",
        "Prices in EUR\nContract volumes are in MWh",
        "Prix en cts TTC/kWh",
        "Prix en cts € TTC/kWh",
        "Unit rate (p inc VAT/kWh)",
        "Economy 7 (p/kWh)\nDivide by 100 for £/kWh",
        "Zone 4 ($/MWh)\nDivide by 1000 for the price per kWh",
        "Climate Change Levy (p/unit) not included",
        "Levy (p/kWh) not included",
        "Excludes Climate Change Levy (p/kWh)",
        "Fuel surcharge before tax (cents/kWh) is billed separately",
        "ARBEITSPREIS IN CT BRUTTO PRO KWH",
        "ARBEITSPREIS CT INKL. UST/KWH",
        "UNIT RATES P EXCL VAT AND CCL PER KWH",
        "Fuel surcharge (mills/kWh) is billed separately",
        "Losses ($/MWh) are excluded",
        "Netzentgelte in ct pro kWh sind nicht enthalten",
        "Prices in dollars (your bill shows them as cents)",
        "Prices (EUR MWh)",
        "Export rate (c/kWh),5.5/3.3",
        "Export rate (c/kWh): 5 may vary",
        "Feed-in tariff (c/kWh): N/A",
        "Price cap ($/MWh): 2000",
        "Price cap ($/MWh),2000",
        "Feed-in tariff (c/kWh): 5-10",
        "Feed-in tariff (c/kWh): 5.5/3.3",
        "Feed-in tariff (c/kWh): 5 minimum",
        "Feed-in tariff (c/kWh) is 5 minimum",
        "Prices in pence per kilowatt",
    ],
)
def test_unit_of_another_amount_is_not_applied(tmp_path, title):
    with pytest.raises(InputError, match="another amount"):
        read_price_factor(tmp_path, title)
    assert read_price_factor(tmp_path, title, "$/kWh") == 1


@pytest.mark.parametrize("suffix", [": 01/07/2027 - 30/09/2027", " June 1 - September 30", " for region 12"])
def test_title_unit_before_a_number_must_agree_with_other_statements(tmp_path, suffix):
    title = f"Unit rates (p/kWh){suffix}"
    with pytest.raises(InputError, match=r"disagree|another amount"):
        read_price_factor(tmp_path, f"{title}\nMultiply by 10 for GBP/MWh")
    with pytest.raises(InputError, match=r"disagree|another amount"):
        read_factor_with_currency(tmp_path, title)


@pytest.mark.parametrize("title", ["Economy 7 (p/kWh)", "Unit rates (p/kWh) [1]", "Economy 7 in pence"])
def test_currency_column_does_not_discard_a_subunit_in_the_title(tmp_path, title):
    with pytest.raises(InputError, match="another amount"):
        read_factor_with_currency(tmp_path, title)


def test_title_with_two_units_needs_the_unit_of_the_rows(tmp_path):
    title = "Prices in cents/kWh\nRenewable credit: 2 $/MWh"
    with pytest.raises(InputError, match="another amount"):
        read_price_factor(tmp_path, title)
    assert read_price_factor(tmp_path, title, "cents/kWh") == 0.01


@pytest.mark.parametrize(
    "title",
    [
        "Consumption (Wh)\nDivide by 1000 for values in kWh",
        "Demand (kW) - billed as kWh",
        "Average power in W\nTotal in kWh: 23150",
    ],
)
def test_note_in_a_title_does_not_supply_a_required_unit(tmp_path, title):
    (tmp_path / "meter.csv").write_text(f"{title}\nstart,value\n00:00,12\n")
    table = read_table(tmp_path / "meter.csv", ["start", "value"], "start, value")
    units = {word: ("energy", factor) for word, factor in KWH_PER_UNIT.items()}
    with pytest.raises(InputError, match="no energy unit"):
        read_unit_factors(table, "value", [], units, ("unit", ""))
