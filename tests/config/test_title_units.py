"""A price unit that a file's title states is applied."""

import pytest

from fleetgrad.config.tables import read_table
from fleetgrad.config.units import PRICE_UNITS, read_unit_factors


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
        ("Tariff of Pence Road", 1.0),
        ("Rates in central stations", 1.0),
    ],
)
def test_price_unit_in_a_title_is_applied(tmp_path, title, expected_factor):
    (tmp_path / "tariff.csv").write_text(f"{title}\nstart,price\n00:00,12\n")
    table = read_table(tmp_path / "tariff.csv", ["start", "price"], "start, price")
    factors = read_unit_factors(table, "price", [], PRICE_UNITS, ("price_unit", ""), False)
    assert factors[0] == pytest.approx(expected_factor)
