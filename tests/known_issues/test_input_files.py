import pytest

from fleetgrad.errors import InputError
from tests.config.input_files import InputFiles


@pytest.mark.xfail(strict=True, raises=InputError, reason="user-15 (0.8.0): events need a start")
def test_events_may_be_listed_by_hour_ending(tmp_path):
    assert InputFiles(tmp_path).read_event_hours("date,hour_ending\n2026-07-13,19\n2026-07-14,19\n") == [
        18,
        42,
    ]


@pytest.mark.xfail(strict=True, raises=InputError, reason="user-13 (0.8.0): the account is the meter")
def test_two_services_of_one_account_are_two_meters(tmp_path):
    exports = [
        f"Account Number,100\nService,{service}\nTYPE,DATE,START TIME,END TIME,USAGE (kWh)\n"
        + "".join(f"Electric usage,2026-07-13,{hour:02}:00,{hour:02}:59,{service}.5\n" for hour in range(24))
        for service in (1, 2)
    ]
    assert len(InputFiles(tmp_path).read_meters("".join(exports)).names) == 2
