from datetime import UTC

import pytest

from fleetgrad.config.intervals import DAY_SECONDS
from fleetgrad.config.tables import read_table
from fleetgrad.config.units import PRICE_UNITS, read_unit_factors
from fleetgrad.errors import InputError
from fleetgrad.reports.rollout.arms import find_experiment
from fleetgrad.reports.rollout.history import DerivedArm
from tests.reports.test_meter_statements import METER_TABLE, read_meter_text


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="manual-3b")
def test_foreign_offset_in_a_title_is_refused(tmp_path):
    with pytest.raises(InputError):
        read_meter_text(tmp_path, f"Time zone: +00:00\n{METER_TABLE}")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="manual-3d")
@pytest.mark.parametrize(
    ("title", "expected_factor"),
    [("Rates (cents)", 0.01), ("Prices in eurocent/kWh", 0.01), ("dollars per megawatt-hour", 0.001)],
)
def test_price_unit_in_a_title_is_applied_or_refused(tmp_path, title, expected_factor):
    (tmp_path / "tariff.csv").write_text(f"{title}\nstart,price\n00:00,12\n")
    table = read_table(tmp_path / "tariff.csv", ["start", "price"], "start, price")
    try:
        factors = read_unit_factors(table, "price", [], PRICE_UNITS, ("price_unit", ""), False)
    except InputError:
        return
    assert factors[0] == pytest.approx(expected_factor)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="manual-5")
def test_command_after_the_last_whole_day_is_no_departure():
    history = {f"home-{index}": [DerivedArm(DAY_SECONDS / 2, index % 2 == 0, 0.5)] for index in range(400)}
    for index in range(36):
        history[f"home-{index}"].append(DerivedArm(2.05 * DAY_SECONDS, True, 1.0))
    experiment = find_experiment(history, list(history), 0, 2.95 * DAY_SECONDS).trim_to_days(UTC)
    assert not experiment.departed_shares.any()
