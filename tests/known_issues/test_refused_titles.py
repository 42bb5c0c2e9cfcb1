import pytest

from fleetgrad.errors import InputError
from tests.reports.test_meter_statements import METER_TABLE, read_meter_text


@pytest.mark.xfail(strict=True, raises=InputError, reason="chain-8b: only an adjacent pair of names counts")
@pytest.mark.parametrize(
    "zones", ["MST, MDT", "America/Denver (MST)", "Mountain Standard Time or Mountain Daylight Time"]
)
def test_title_that_names_both_seasons_is_accepted(tmp_path, zones):
    expected_start = read_meter_text(tmp_path, METER_TABLE).starts[0]
    assert read_meter_text(tmp_path, f"All times are {zones}\n{METER_TABLE}").starts[0] == expected_start
