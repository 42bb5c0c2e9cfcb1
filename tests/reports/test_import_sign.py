"""Imports that are written as negative are refused until the format states the sign."""

import pytest

from fleetgrad.errors import InputError
from tests.config.input_files import InputFiles

HOME = [0.5 + hour / 20 for hour in range(24)]
SOLAR_HOME = [value - 5 * (8 <= hour < 18) for hour, value in enumerate(HOME)]
AIR_CONDITIONER = [value * (hour > 12) for hour, value in enumerate(HOME)]


def format_meters(values, signs):
    rows = (f"\nm{i},2026-07-14 {h}:00,{s * v}" for i, s in enumerate(signs) for h, v in enumerate(values))
    return f"meter,start,kwh{''.join(rows)}"


@pytest.mark.parametrize("values", [HOME, SOLAR_HOME, AIR_CONDITIONER])
def test_negative_imports_need_the_option(tmp_path, values):
    files, text = InputFiles(tmp_path), format_meters(values, [-1])
    with pytest.raises(InputError, match="import_sign"):
        files.read_meters(text)
    assert files.read_meters(text, import_sign="negative").energy_kwh[0] == pytest.approx(values)
    assert -files.read_meters(text, import_sign="positive").energy_kwh[0] == pytest.approx(values)
    assert files.read_meters(format_meters(values, [1])).energy_kwh[0] == pytest.approx(values)


def test_one_meter_with_the_other_sign_is_named(tmp_path):
    with pytest.raises(InputError, match="1 of 3 meters, as in meter='m1'"):
        InputFiles(tmp_path).read_meters(format_meters(HOME, [1, -1, 1]))


def test_exports_are_subtracted_from_negated_imports(tmp_path):
    text = "meter,start,import_kwh,export_kwh\na,2026-07-14 12:00,-2,0.5\na,2026-07-14 13:00,0,2"
    assert InputFiles(tmp_path).read_meters(text, import_sign="negative").energy_kwh.tolist() == [[1.5, -2]]


def test_unit_option_does_not_hide_an_unknown_direction(tmp_path):
    text = "meter,start,value,flow\na,2026-07-14 12:00,2,kWh delivered\na,2026-07-14 13:00,1,kWh received"
    for role in ("direction", "unit"):
        with pytest.raises(InputError, match="line 2, flow="):
            InputFiles(tmp_path).read_meters(text, unit="kWh", columns={role: "flow"})
